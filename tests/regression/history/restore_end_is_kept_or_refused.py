"""AR4: after `restore --to-slot`, `accept-loss` keeps exactly that point, or changes nothing.

One node keeps its longer history, and another is then restored to a different slot.
"""
from cluster_harness import NODES, STABLE, Cluster, get_memory_states, run_checked
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    require_refusal,
    start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import fail_test, finish


def restore_node(node_id: int, slot: int) -> None:
    erase_node(cluster, node_id)
    run_checked(cluster, "restore", "--id", node_id, "--input", backup, "--to-slot", slot)
    start_memory_nodes(cluster, [node_id])


def require_unchanged_refusal(cause: str) -> None:
    require_refusal(cluster.run("admin", "accept-loss", "--keep-unproven"), cause)
    if "sealed" in get_memory_states(cluster):
        fail_test(f"expected no sealed node; got {get_memory_states(cluster)}")


with Cluster(tuning=STABLE) as cluster:
    cluster.start_all()
    earlier_slot, target_slot, last_slot = (commit_orders(cluster, 100, size=20) for _ in range(3))
    wait_for_stored_slot(cluster, range(5), last_slot)
    backup = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup)
    for node in NODES:
        cluster.kill(*node)

    start_memory_nodes(cluster, [0])
    for node_id in range(1, 5):
        restore_node(node_id, target_slot)
    require_unchanged_refusal("another memory node continues")
    restore_node(0, earlier_slot)
    require_unchanged_refusal("with the same --to-slot")
    erase_node(cluster, 0)
    start_memory_nodes(cluster, [0])
    kept_slot = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))[1]
    finish(kept_slot == target_slot, f"expected {target_slot} kept slots; got {kept_slot}")
