"""OP11: the report of `accept-loss` must not count the slots that retention removed as lost.

The history survives first on two disks, and then only in a backup. --control sets no rule.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import IS_CONTROL, fail_setup, finish

reports = []
for has_survivors in (True, False):
    with Cluster(tuning=SMALL) as cluster:
        cluster.start_all()
        if not IS_CONTROL:
            run_checked(cluster, "admin", "set-retention", "--max-bytes", "4MB", "--force")
        last_slot = commit_orders(cluster, 10000)
        wait_for_stored_slot(cluster, (3, 4), last_slot)
        if not IS_CONTROL and not wait_until(lambda: cluster.status()["first_slot"] > 3000, 10):
            fail_setup("retention removed too few slots")
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        lost_ids = range(3 if has_survivors else 5)
        for node_id in lost_ids:
            erase_node(cluster, node_id)
        if not has_survivors:
            run_checked(cluster, "restore", "--id", 0, "--input", cluster.root / "backup")
        start_memory_nodes(cluster, lost_ids)
        reports.append(run_checked(cluster, "admin", "accept-loss"))
        if not wait_until(cluster.is_healthy, 20) or parse_loss_report(reports[-1])[1] != last_slot:
            fail_setup(f"expected {last_slot} slots on healthy nodes; got {cluster.states()}")
        reports.append(run_checked(cluster, "admin", "accept-loss"))
finish(
    all("lacks" not in report and ("retention" in report) != IS_CONTROL for report in reports),
    f"expected reports that name the removed slots and no lost ones; got {reports}",
)
