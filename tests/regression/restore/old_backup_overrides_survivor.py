"""OP11: restoring an old backup makes `accept-loss` abandon the surviving node's newer history.

4 disks are lost. The survivor has one damaged range soon after the end of the backup, which its
scrubber has found. With --control the 4 nodes start empty instead of restored, and the same
survivor keeps every slot.
"""
from cluster_harness import SMALL, Cluster, get_data_directory, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    corrupt_segment,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    # Each commit now needs memory-4, so its segments hold every batch, in order.
    for node_id in (0, 1):
        erase_node(cluster, node_id)
    backup_slot = commit_orders(cluster, 2000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 30000)
    for node_id in (2, 3):
        erase_node(cluster, node_id)
    cluster.kill("memory", 4)
    corrupt_segment(sorted(get_data_directory(cluster, 4).glob("*.seg"))[1], 2 << 20)
    if not IS_CONTROL:
        for node_id in range(4):
            run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    if not wait_until(lambda: cluster.metrics("memory", 4).get("damaged_ranges_total"), 20):
        fail_setup("the scrubber of memory-4 did not find the damaged range")

    output = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(output.strip())
    generation, kept_slot = parse_loss_report(output)[:2]
    wait_until(cluster.is_healthy, 10)
    print("states:", cluster.states())
    orders = read_stream(cluster, last_slot - 999, generation, timeout=5)[1]
    finish(
        kept_slot == last_slot and len(orders) == 1000,
        f"expected the survivor's last slot {last_slot} to be kept; got {kept_slot} (the backup "
        f"ends at {backup_slot}), and tail printed {len(orders)} of the last 1000 acknowledged "
        "orders",
    )
