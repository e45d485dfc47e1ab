"""20 leased clients behind one uplink of 10 Mbit/s each submit 2,000 orders of 200 bytes, which the
link carries in 7 s.

All keep polling and no node is faulty, so no lease may expire. With `--control`, one of them
submits all 40,000 orders.
"""
import json
import time

from cluster_harness import NULL, Cluster, JsonObject, get_script_command, wait_until
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_COUNT, ORDER_COUNT, MAX_DURATION_S = 20, 40_000, 60


def list_session_events(cluster: Cluster) -> tuple[int, list[JsonObject]]:
    last_slot = cluster.status()["last_slot"]
    lines = cluster.run("tail", "--events", "--json", "--no-follow")[1].splitlines()
    return last_slot, [json.loads(line) for line in lines if line.startswith('{"event"')]


def is_finished(cluster: Cluster) -> bool:
    time.sleep(2)
    last_slot, events = list_session_events(cluster)
    return last_slot >= ORDER_COUNT or any(event["cause"] == "lease_expired" for event in events)


with NamespaceCluster(clients=CLIENT_COUNT) as cluster:
    cluster.start_all()
    namespace_pid = cluster.add_remote_host("10.9.0.50", megabits_per_second=10)
    order_counts = [ORDER_COUNT // CLIENT_COUNT] * CLIENT_COUNT
    if IS_CONTROL:
        order_counts = [ORDER_COUNT] + [0] * (CLIENT_COUNT - 1)
    burst_time = time.time() + 4
    processes = [
        cluster.popen(
            [
                "nsenter",
                "-n",
                "-t",
                namespace_pid,
                *get_script_command("submit_burst"),
                cluster.dir,
                client_id,
                order_count,
                burst_time,
            ],
            stderr=NULL,
        )
        for client_id, order_count in enumerate(order_counts)
    ]
    time.sleep(3.5)
    if any(process.poll() is not None for process in processes):
        fail_setup("a client exited before the burst")
    wait_until(lambda: is_finished(cluster), MAX_DURATION_S)
    last_slot, events = list_session_events(cluster)
    expiry_count = sum(event["cause"] == "lease_expired" for event in events)
    finish(
        expiry_count == 0,
        f"expected 0 expired leases of live clients; got {expiry_count} after "
        f"{time.time() - burst_time:.0f} s, with {last_slot} of {ORDER_COUNT} orders committed in "
        f"term {cluster.status()['term']}",
    )
