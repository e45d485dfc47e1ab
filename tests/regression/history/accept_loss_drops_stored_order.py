"""D8, BK4: `accept-loss` reports an acknowledged order as lost although two survivors store it.

memory-3 and memory-4 store an order, and stop before they learn that it is decided. They return and
install a later checkpoint, but cannot copy the batches between. The other three disks are then
lost. With --control they return after the loss.
"""
import contextlib
import signal
import time

from cluster_harness import NODES, STABLE, run_checked, wait_until
from fenceline import Client
from network_cluster import NetworkCluster
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import get_memory_metric, stop_node
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

SURVIVORS, LOST_NODES, REPLICAS = NODES[3:5], NODES[:3], NODES[5:]

expect_failure()


def commit_order_without_survivors(cluster: NetworkCluster, payload: str) -> bool:
    """Returns whether the stopped survivors store the order."""
    with contextlib.closing(Client(cluster.dir, client_id=1)) as client:
        client.wait_until_ready()
        client.commit(b"first")
        for node in LOST_NODES:
            cluster.nodes[node].send_signal(signal.SIGSTOP)
        client.submit(payload.encode())
        client.poll(0.02)
        time.sleep(0.4)
        for node in SURVIVORS:
            cluster.kill(*node)
        for node in LOST_NODES:
            cluster.nodes[node].send_signal(signal.SIGCONT)
        client.flush(timeout=20)
    return payload in cluster.run("inspect", "--offline", dir=survivor_directory)[1]


with NetworkCluster(tuning=STABLE) as cluster:
    cluster.create_network()
    cluster.start_all()
    commit_orders(cluster, 100, size=50)
    survivor_directory = cluster.root / "survivors"
    (survivor_directory / "data").mkdir(parents=True)
    for name in ("cluster.toml", "keys", "data/memory-3", "data/memory-4"):
        (survivor_directory / name).symlink_to(cluster.dir / name)
    for attempt in range(10):
        payload = f"BUY 10{attempt} 23647"
        if commit_order_without_survivors(cluster, payload):
            break
        cluster.start_all()
    else:
        fail_setup("the order did not reach the survivors")
    commit_orders(cluster, 1000, size=50)
    # The new epoch writes a checkpoint.
    cluster.run("admin", "transfer-leadership")
    time.sleep(2)
    if not IS_CONTROL:
        links = [(source, destination) for source in LOST_NODES for destination in SURVIVORS]
        cluster.drop_packets("mirror", links, min_size=1400)
        start_memory_nodes(cluster, (3, 4))
        if not wait_until(lambda: min(get_memory_metric(cluster, "trim_slot")[3:]) > 1000, 20):
            fail_setup("a survivor has installed no checkpoint")
        commit_orders(cluster, 10, size=50)
    for _, node_id in LOST_NODES:
        erase_node(cluster, node_id)
    for node in REPLICAS:
        stop_node(cluster, *node)
    cluster.drop_packets("mirror", [])
    start_memory_nodes(cluster, range(5 if IS_CONTROL else 3))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven", timeout=90)
    print(report)
    is_kept = payload in cluster.run("inspect")[1]
    finish(
        is_kept,
        f"expected {payload!r} in the history; got {'it' if is_kept else 'no such order'} after "
        f"{report.splitlines()[-1][:60]!r}",
    )
