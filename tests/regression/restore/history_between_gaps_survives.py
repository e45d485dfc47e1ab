"""OP8, OP11: the orders before and between two lost ranges are mirrored, verified and backed up.

The only survivor is damaged in two places. --control damages nothing.
"""
import json
import re

from cluster_harness import SMALL, Cluster, get_data_directory, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    corrupt_segment,
    erase_node,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_test, finish

ORDER_COUNT = 12_000
DAMAGED_OFFSETS = [] if IS_CONTROL else [2_500_000, 7_000_000]


def accept_loss(cluster: Cluster) -> list[range]:
    """Returns the lost slots once all nodes are healthy and verified."""
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.strip())
    if not wait_until(cluster.is_healthy, 60):
        fail_test(f"the cluster did not become healthy: {cluster.states()}")
    if run_checked(cluster, "verify").count("ok from slot 1 ") != 5:
        fail_test("verify did not start at slot 1 on every node")
    bounds = re.findall(r"lacks slots (\d+) to (\d+)", report)
    return [range(int(first), int(last) + 1) for first, last in bounds]


def check_orders(cluster: Cluster, payloads: dict[int, str], lost_ranges: list[range]) -> None:
    expected = {
        slot: payload
        for slot, payload in payloads.items()
        if not any(slot in lost for lost in lost_ranges)
    }
    inspected = map(json.loads, run_checked(cluster, "inspect", "--json").splitlines())
    if {order["slot"]: order["payload"] for order in inspected} != expected:
        fail_test("inspect did not print exactly the surviving orders")
    delivered = {
        order["slot"]: order["payload"]
        for first_slot in [1, *(lost.stop for lost in lost_ranges)]
        for order in read_stream(cluster, first_slot, timeout=30)[1]
    }
    if delivered != expected:
        fail_test(f"tail printed {len(delivered)} orders, and {len(expected)} survive")
    for slot in [1, *(slot for lost in lost_ranges for slot in (lost.start - 1, lost.stop))]:
        if payloads[slot] not in run_checked(cluster, "read", "--client", 0, "--slot", slot):
            fail_test(f"read did not print the order in slot {slot}")


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, ORDER_COUNT)
    payloads = {order["slot"]: order["payload"] for order in read_stream(cluster, timeout=30)[1]}
    run_checked(cluster, "backup", "--output", cluster.root / "whole")
    for node_id in range(5):
        erase_node(cluster, node_id)
    # A restored backup has its batches in order, so the offsets hit different intervals.
    run_checked(cluster, "restore", "--id", 4, "--input", cluster.root / "whole")
    segments = sorted(get_data_directory(cluster, 4).glob("*.seg"))
    for offset in DAMAGED_OFFSETS:
        segment_index, segment_offset = divmod(offset, SMALL["segment_bytes"])
        corrupt_segment(segments[segment_index], segment_offset)
    start_memory_nodes(cluster, range(5))
    lost_ranges = accept_loss(cluster)
    if len(lost_ranges) != len(DAMAGED_OFFSETS) or sum(map(len, lost_ranges)) > ORDER_COUNT // 2:
        fail_test(f"expected {len(DAMAGED_OFFSETS)} short lost ranges; got {lost_ranges}")

    erase_node(cluster, 4)
    check_orders(cluster, payloads, lost_ranges)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    for node_id in range(4):
        erase_node(cluster, node_id)
    run_checked(cluster, "restore", "--id", 0, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    restored_ranges = accept_loss(cluster)
    check_orders(cluster, payloads, lost_ranges)
    finish(
        restored_ranges == lost_ranges,
        f"expected the backup to lack {lost_ranges}; it lacks {restored_ranges}",
    )
