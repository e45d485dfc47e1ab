"""The clock statements of replaced keys still count, so ONE liar can date the log 40 days ahead for
good.

Replicas 3 and 4 state a false clock. The operator kills them, replaces both keys and starts a new
term, after which the old keys no longer count as liars. Their successors are not running yet. Then
replica 2, the only liar, states a false clock. With --control, replicas 3 and 4 never lie.
"""
import time

from cluster_harness import BIN, NULL, PIPE, SMALL, Cluster, write_line
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

MAX_LEAD_SECONDS = 2.5


def set_behavior(cluster: Cluster, replica: int, behavior: str) -> None:
    process = cluster.nodes["replica", replica]
    write_line(process, behavior)


def measure_lead(cluster: Cluster) -> float:
    """Returns the seconds by which a new order's timestamp is ahead of the wall clock."""
    with Client(cluster.dir, client_id=0, timeout=20) as client:
        return client.read_slot(client.commit(b"order").slot).timestamp_ns / 1e9 - time.time()


def run_admin_command(cluster: Cluster, *arguments: object) -> None:
    exit_code, _, error = cluster.run("admin", *arguments)
    if exit_code != 0:
        fail_setup(f"admin {arguments} exited with {exit_code}: {error}")


with Cluster(tuning=SMALL) as cluster:
    for replica in (2, 3, 4):
        cluster.nodes["replica", replica] = cluster.popen(
            [BIN / "fenceline-faulty", "--cluster", cluster.dir, "--id", replica],
            stdin=PIPE,
            stdout=NULL,
            stderr=NULL,
        )
    cluster.start_all()
    for replica in (3, 4):
        set_behavior(cluster, replica, "honest" if IS_CONTROL else "future_time")
    time.sleep(2)
    leads = [measure_lead(cluster)]
    print(f"with liars 3 and 4: {leads[-1]:.1f} s ahead")

    for replica in (3, 4):
        cluster.kill("replica", replica)
        run_admin_command(cluster, "replace-replica", "--id", replica, "--host", "127.0.0.1")
    time.sleep(2)
    run_admin_command(cluster, "transfer-leadership", "--to", 0)
    leads.append(measure_lead(cluster))
    print(f"after both replacements and a new term: {leads[-1]:.1f} s ahead")

    set_behavior(cluster, 2, "future_time")
    time.sleep(2)
    leads.append(measure_lead(cluster))
    print(f"with liar 2 alone: {leads[-1]:.1f} s ahead")

    cluster.kill("replica", 2)
    for replica in (2, 3, 4):
        cluster.start("replica", replica)
    time.sleep(4)
    leads.append(measure_lead(cluster))
    print(f"with five correct replicas: {leads[-1]:.1f} s ahead; states: {cluster.states()}")
    finish(
        max(leads) <= MAX_LEAD_SECONDS,
        f"expected timestamps at most {MAX_LEAD_SECONDS} s ahead; got {max(leads):.1f} s "
        f"({max(leads) / 86400:.0f} days)",
    )
