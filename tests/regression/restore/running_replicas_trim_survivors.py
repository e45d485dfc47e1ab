"""OP11: replicas that keep running, as the runbook allows, make the surviving nodes discard their
logs before `accept-loss`.

memory-3 and memory-4 stop cleanly with every acknowledged order. The other three disks are then
lost. --control stops the replicas before the survivors start. --empty starts the lost nodes empty
instead of restoring them.
"""
import sys
import time

from cluster_harness import NODES, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
    wait_for_stored_slot,
)
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish


def count_stored_orders(cluster: Cluster) -> int:
    return len(cluster.run("inspect", "--offline", "--json")[1].splitlines())


with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 2000, size=50)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 48000, size=50)
    wait_for_stored_slot(cluster, (3, 4), last_slot)
    time.sleep(0.5)
    for node_id in (3, 4):
        stop_node(cluster, "memory", node_id)
    time.sleep(1)
    for node_id in range(3):
        erase_node(cluster, node_id)
    if (order_count := count_stored_orders(cluster)) != last_slot:
        fail_setup(f"the two surviving disks hold {order_count} of {last_slot} orders")
    print(f"inspect --offline reads all {last_slot} orders from the two surviving disks")

    if "--empty" not in sys.argv:
        for node_id in range(3):
            run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    if IS_CONTROL:
        for node in NODES[5:]:
            stop_node(cluster, *node)
    start_memory_nodes(cluster, range(5))
    time.sleep(3)
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report, end="")
    if IS_CONTROL:
        for node in NODES[5:]:
            cluster.start(*node)
    wait_until(cluster.is_healthy, 8)
    code, orders, errors = read_stream(cluster, generation=parse_loss_report(report)[0])
    print("states:", cluster.states(), "| tail:", code, errors)
    finish(
        len(orders) == last_slot,
        f"expected: tail prints {last_slot} orders after accept-loss; got: {len(orders)}",
    )
