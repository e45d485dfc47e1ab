"""LM2: the backlog after an outage must not expire the leases of live clients.

3,600 clients in 3 processes submit 15,000 orders a second of 4 KB on average. Three memory nodes
stop for OUTAGE_SECONDS. All processes keep polling, so no lease may expire. Order waits are not
judged. --control stops two memory nodes.
"""
import signal
import time

from cluster_harness import Cluster, get_script_command, run_checked, wait_until
from verdict import IS_CONTROL, fail_setup, finish

OUTAGE_SECONDS, OBSERVATION_SECONDS = 35, 30
PROCESS_COUNT, CLIENTS_PER_PROCESS, ORDERS_PER_SECOND = 3, 1200, 5000


def count_open_sessions(cluster: Cluster) -> int:
    """Returns the count of the replica that has applied the most closes."""
    replies = [cluster.metrics("replica", replica_id) for replica_id in range(5)]
    counts = [
        sum(value for name, value in metrics.items() if name.startswith("ingress_sessions{"))
        for metrics in replies
        if metrics
    ]
    return int(min(counts, default=0))


with Cluster(clients=PROCESS_COUNT * CLIENTS_PER_PROCESS) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "300MB", "--force")
    processes = []
    for index in range(PROCESS_COUNT):
        arguments = (
            cluster.dir,
            index * CLIENTS_PER_PROCESS,
            CLIENTS_PER_PROCESS,
            ORDERS_PER_SECOND,
        )
        with open(cluster.root / f"trader-{index}.log", "w") as log:
            processes.append(
                cluster.popen([*get_script_command("submit_large_orders"), *arguments], stdout=log)
            )

    def read_trader_lines() -> list[str]:
        return "".join(cluster.log("trader", index) for index in range(PROCESS_COUNT)).splitlines()

    if not wait_until(lambda: read_trader_lines() == ["ready"] * PROCESS_COUNT, 60):
        fail_setup("the sessions did not open")
    time.sleep(6)
    nodes = [cluster.nodes["memory", index] for index in range(2 if IS_CONTROL else 3)]
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS)
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(OBSERVATION_SECONDS)
    if any(process.poll() is not None for process in processes):
        fail_setup("a client process exited")
    errors = [line for line in read_trader_lines() if line != "ready"]
    # A client can miss an expiry, and retention has removed the log's closes. The replicas' count
    # of open sessions shows it.
    closed_count = PROCESS_COUNT * CLIENTS_PER_PROCESS - count_open_sessions(cluster)
    finish(
        not errors and closed_count == 0,
        f"expected no live session to end; got {closed_count} closes in the log and "
        f"{len(errors)} errors: {errors[:1]}",
    )
