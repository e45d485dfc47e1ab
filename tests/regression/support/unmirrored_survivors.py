"""Loses three disks while the other two nodes are still mirroring.

memory-3 and memory-4 stop with every acknowledged order, and miss a few idle batches. They return
and install a later checkpoint, but large packets from their peers are dropped, so they cannot
mirror the gap. The other three disks are then lost. With --control they return after the loss.
"""
import time
from typing import NoReturn

from cluster_harness import NODES, get_memory_states, run_checked, wait_until
from network_cluster import NetworkCluster
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from storage_faults import get_memory_metric, stop_node
from verdict import IS_CONTROL, fail_setup, finish

SURVIVORS, LOST_NODES, REPLICAS = NODES[3:5], NODES[:3], NODES[5:]


def check_unmirrored_survivors(is_backup_path: bool) -> NoReturn:
    """Passes if every order is readable. With `is_backup_path`, only three nodes commit them."""
    with NetworkCluster() as cluster:
        cluster.create_network()
        cluster.start_all()
        if is_backup_path:
            for node in LOST_NODES[:2]:
                stop_node(cluster, *node)
        last_slot = commit_orders(cluster, 5000, size=50)
        wait_for_stored_slot(cluster, (3, 4), last_slot)
        time.sleep(2)
        for node in SURVIVORS:
            stop_node(cluster, *node)
        if is_backup_path:
            start_memory_nodes(cluster, (0, 1))
            if not wait_until(lambda: cluster.status().get("committing"), 30):
                fail_setup(f"nodes 0 to 2 do not commit: {cluster.states()}")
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
        print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven", timeout=90), end="")
        for node in REPLICAS:
            cluster.start(*node)
        if not wait_until(lambda: get_memory_states(cluster)[:3] == ["healthy"] * 3, 60):
            fail_setup(f"nodes 0 to 2 did not become healthy: {cluster.states()}")
        # The runbook erases a node that stays sealed, as one with a later checkpoint does.
        states = get_memory_states(cluster)
        sealed_ids = [node_id for _, node_id in SURVIVORS if states[node_id] == "sealed"]
        if sealed_ids and not IS_CONTROL:
            for node_id in sealed_ids:
                erase_node(cluster, node_id)
            start_memory_nodes(cluster, sealed_ids)
        if not wait_until(cluster.is_healthy, 60):
            fail_setup(f"the new generation did not become healthy: {cluster.states()}")
        order_count = len(cluster.run("inspect", "--json")[1].splitlines())
        finish(
            order_count == last_slot, f"expected {last_slot} orders from inspect; got {order_count}"
        )
