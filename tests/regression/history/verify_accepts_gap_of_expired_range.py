"""AR3: a gap that `accept-loss` never reported as lost must fail `verify`, and raise the alert.

`verify` does fail, which is the ceiling. The known issue is that `archive_gaps_total` stays 0.

The mirror is down with its hold released, and retention removes unarchived orders. Three disks are
lost, and restored from an old backup. `accept-loss` reports those slots as removed by retention.
--control leaves the three data directories empty.
"""
from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from storage_faults import get_memory_metric, stop_node
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 1500), 20)
    stop_node(cluster, "mirror", 0)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "admin", "release-archive-hold", "--id", 0)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 8000)
    if not wait_until(lambda: min(get_memory_metric(cluster, "retention_slot")) > 4000, 20):
        fail_setup("retention removed no history")
    # A rule of the usual size takes days to remove the restored history again.
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "500GB")
    wait_for_stored_slot(cluster, range(5), last_slot)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
        if not IS_CONTROL:
            run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, (2, 3, 4))
    print(run_checked(cluster, "admin", "accept-loss", "--skip-mirror", 0))
    cluster.start_all()
    cluster.start("mirror", 0)
    last_slot = commit_orders(cluster, 10)
    arguments = ("verify", "--archive", archive, "--from", last_slot)
    if not wait_until(lambda: f"through slot {last_slot}," in cluster.run(*arguments)[1], 20):
        fail_setup(f"the archive did not reach slot {last_slot}")
    code, output, errors = cluster.run("verify", "--archive", archive)
    gap_count = int(cluster.metrics("mirror", 0)["archive_gaps_total"])
    finish(
        code == 1 and gap_count == 1,
        f"expected exit code 1 and archive_gaps_total 1; got {code} and {gap_count}, with "
        f"{output[:70]!r} and {errors[:70]!r}",
        is_within_ceiling=code == 1 and "the archive lacks slots" in output,
    )
