"""DS3, RD9: after the loss of 3 disks on a cluster with retention, the 3 rebuilt nodes never become
healthy.

Trading resumes after `accept-loss`, so the 2 survivors expire history that the others have not
mirrored yet. With --control, trading resumes only after the mirroring.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    parse_numbers,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "150MB", "--force")
    commit_orders(cluster, 21000, size=8000)
    time.sleep(1)
    if IS_CONTROL:
        # The first checkpoint of the generation must not expire an interval either.
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "155MB", "--force")
    for node_id in range(3):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, range(3))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.strip())
    if IS_CONTROL:
        wait_until(cluster.is_healthy, 40)
    commit_orders(cluster, 1000, size=8000)

    healthy_seconds = wait_until(cluster.is_healthy, 30)
    print("states:", cluster.states(), cluster.status()["tolerable_failures"])
    print(
        "mirror_remaining_bytes:",
        [cluster.metrics("memory", node_id)["mirror_remaining_bytes"] for node_id in range(5)],
    )
    first_slot = parse_numbers(r"had removed slots 1 to (\d+)", report)[0] + 1
    code, orders, errors = read_stream(cluster, first_slot, parse_loss_report(report)[0])
    print(f"tail --from {first_slot}: exit {code} after {len(orders)} slots: {errors}")
    is_hung = code is None or "not confirmed" in errors
    if not healthy_seconds:
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "150MB", "--force")
        wait_until(cluster.is_healthy, 5)
        print("states after a repeated set-retention:", cluster.states())
    finish(
        healthy_seconds and not is_hung,
        "expected healthy nodes, and slots or an error from a subscriber; got "
        f"{'healthy' if healthy_seconds else 'mirroring'} nodes and a subscriber that "
        f"{'hangs' if is_hung else 'ends'}",
    )
