"""OP11, RD9: `accept-loss` reports slots as kept although their only copy is damaged.

4 disks are lost, and the survivor has a damaged range that its scrubber has not reached yet.
With --control, `accept-loss` runs after the scrubber has found the range.
"""
from cluster_harness import SMALL, Cluster, get_data_directory, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    corrupt_segment,
    erase_node,
    parse_loss_report,
    parse_numbers,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_setup, fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    # Each commit now needs memory-4, so its segments hold every batch, in order.
    for node_id in (0, 1):
        erase_node(cluster, node_id)
    last_slot = commit_orders(cluster, 12000, size=8000)
    for node_id in (2, 3):
        erase_node(cluster, node_id)
    cluster.kill("memory", 4)
    corrupt_segment(sorted(get_data_directory(cluster, 4).glob("*.seg"))[18], 2 << 20)
    start_memory_nodes(cluster, range(5))
    if IS_CONTROL and not wait_until(
        lambda: cluster.metrics("memory", 4).get("damaged_ranges_total"), 30
    ):
        fail_setup("the scrubber of memory-4 did not find the damaged range")

    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven", timeout=60)
    print(report.strip())
    first_lost_slot = parse_numbers(r"lacks slots (\d+) to", report)[0]
    if not wait_until(cluster.is_healthy, 30):
        fail_test(f"expected healthy nodes; got {cluster.states()}")
    code, orders, errors = read_stream(cluster, 1, parse_loss_report(report)[0], timeout=15)
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    run_checked(cluster, "backup", "--output", cluster.root / "backup", timeout=40)
    finish(
        code == 1 and "not confirmed" not in errors and len(orders) == first_lost_slot - 1,
        f"expected tail to print {first_lost_slot - 1} of {last_slot} slots and report the lost "
        f"range; got {len(orders)} slots, exit code {code} and {errors!r}",
    )
