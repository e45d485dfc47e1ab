"""Restores a backup beside two survivors whose full disks hold only a later checkpoint."""
import time
from typing import NoReturn

from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, read_stream, start_memory_nodes
from storage_faults import MIB, SizedDisks
from verdict import IS_CONTROL, fail_setup, fail_test, finish


def check_restored_history(later_order_count: int) -> NoReturn:
    """Passes if every order of the backup is readable. --control also erases the survivors."""
    with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, {3: 30 * MIB, 4: 30 * MIB}):
        cluster.start_all()
        backup_slot = commit_orders(cluster, 5000, size=8000)
        if not wait_until(lambda: get_memory_states(cluster)[3:] == ["disk_full"] * 2, 10):
            fail_setup(f"nodes 3 and 4 are not full: {cluster.states()}")
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        if later_order_count > 0:
            commit_orders(cluster, later_order_count)
        # Heartbeats follow the backup, and the new epoch writes a checkpoint.
        time.sleep(0.5)
        run_checked(cluster, "admin", "transfer-leadership")
        time.sleep(1.5)
        lost_ids = range(5 if IS_CONTROL else 3)
        for node_id in lost_ids:
            erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", 0, "--input", cluster.root / "backup")
        start_memory_nodes(cluster, lost_ids)
        print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven").strip())
        if not wait_until(lambda: get_memory_states(cluster)[:3] == ["healthy"] * 3, 60):
            fail_test(f"nodes 0 to 2 did not become healthy: {cluster.states()}")
        code, orders, errors = read_stream(cluster)
        print(f"tail --from 1: exit code {code} {errors}")
        inspected_count = len(cluster.run("inspect", "--json")[1].splitlines())
        finish(
            len(orders) == inspected_count == backup_slot,
            f"expected {backup_slot} orders from tail and inspect; got {len(orders)} and "
            f"{inspected_count}",
        )
