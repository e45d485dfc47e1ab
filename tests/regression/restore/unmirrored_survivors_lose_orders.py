"""OP11: survivors that were still mirroring at the loss must keep the orders that they stored.

memory-3 and memory-4 stop with every acknowledged order, and miss a few idle batches. They return
and install a later checkpoint, but large packets from their peers are dropped, so they cannot
mirror the gap. The other three disks are then lost. With --control they return after the loss.
"""
import time

from cluster_harness import NODES, run_checked, wait_until
from network_cluster import NetworkCluster
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import get_memory_metric, stop_node
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure(is_timing_dependent=True)
SURVIVORS, LOST_NODES, REPLICAS = NODES[3:5], NODES[:3], NODES[5:]

with NetworkCluster() as cluster:
    cluster.create_network()
    cluster.start_all()
    last_slot = commit_orders(cluster, 5000, size=50)
    time.sleep(2)
    for node in SURVIVORS:
        stop_node(cluster, *node)
    time.sleep(2)
    # The new epoch writes a checkpoint.
    cluster.run("admin", "transfer-leadership")
    time.sleep(2)
    if not IS_CONTROL:
        links = [(source, destination) for source in LOST_NODES for destination in SURVIVORS]
        cluster.drop_packets("mirror", links, min_size=1400)
        start_memory_nodes(cluster, (3, 4))
        if not wait_until(lambda: min(get_memory_metric(cluster, "trims_total")[3:]) > 0, 20):
            print("a survivor has installed no checkpoint")
        time.sleep(1)
        print("states before the loss:", cluster.states())
    for _, node_id in LOST_NODES:
        erase_node(cluster, node_id)
    for node in REPLICAS:
        stop_node(cluster, *node)
    cluster.drop_packets("mirror", [])
    start_memory_nodes(cluster, range(5 if IS_CONTROL else 3))
    print(run_checked(cluster, "admin", "accept-loss", timeout=90), end="")
    for node in REPLICAS:
        cluster.start(*node)
    if not wait_until(cluster.is_healthy, 60):
        fail_setup(f"the new generation did not become healthy: {cluster.states()}")
    order_count = len(cluster.run("inspect", "--json")[1].splitlines())
    finish(order_count == last_slot, f"expected {last_slot} orders from inspect; got {order_count}")
