"""CM1, OP11: `accept-loss` exits 0 and reports all slots as kept, although an I/O error hides the
only copy of the history.

After `accept-loss`, the disk of the only survivor fails its reads before any peer has mirrored it.
--control leaves the disk readable.
"""
import subprocess

from cluster_harness import (
    NODES, SMALL, Cluster, get_data_directory, get_program_path, run_checked, wait_until,
)
from operator_support import drop_packets, get_group_id
from restore_helpers import commit_orders, erase_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    flag = cluster.root / "read-errors"
    environment = {
        "LD_PRELOAD": get_program_path("read_error_shim"),
        "FAULT_FLAG": str(flag),
        # Mirrored history is in copy files, not in segments.
        "FAULT_PATH": f"{get_data_directory(cluster, 4)}/",
    }
    cluster.start("memory", 4, env=environment)
    cluster.start_all()
    commit_orders(cluster, 5000)
    if not wait_until(lambda: cluster.metrics("memory", 4).get("trim_slot", 0) > 3000, 20):
        fail_setup("memory-4 did not trim its log")
    for node in NODES[5:]:
        cluster.kill(*node)

    # A node that lags trims across a gap. The first accept-loss would give that range up, or copy
    # it to the peers.
    def has_whole_history() -> bool:
        metrics = cluster.metrics("memory", 4)
        trim_slot = max(cluster.metrics(*node).get("trim_slot", 0) for node in NODES[:4])
        return bool(metrics.get("healthy")) and metrics["trim_slot"] >= trim_slot

    if not wait_until(has_whole_history, 20):
        fail_setup(f"memory-4 lacks a part of the history: {cluster.states()}")
    for node_id in range(4):
        erase_node(cluster, node_id)
    drop_packets(cluster, [(peer, NODES[4]) for peer in NODES[:4]])
    for node in NODES[:4]:
        cluster.start(*node, group=get_group_id(node))
    if not wait_until(lambda: all(cluster.metrics(*node) for node in NODES[:4]), 20):
        fail_setup(f"the empty nodes did not start: {cluster.states()}")
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven")

    if not IS_CONTROL:
        flag.touch()
    subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)

    # One failed read can be that of the empty checkpoint, without which the history is complete.
    def has_unreadable_history() -> bool:
        metrics = cluster.metrics("memory", 4)
        return metrics.get("damaged_ranges_total", 0) >= 2 and not metrics["healthy"]

    if not IS_CONTROL and not wait_until(has_unreadable_history, 20):
        fail_setup(f"no read of memory-4 failed: {cluster.states()}")
    code, output, errors = cluster.run("admin", "accept-loss", "--keep-unproven")
    finish(
        code == 0 if IS_CONTROL else code == 1 and "memory-4" in errors and "disk" in errors,
        f"expected an error that names the disk if it is unreadable; got exit code {code}, "
        f"{output[:200]!r} and {errors!r}",
    )
