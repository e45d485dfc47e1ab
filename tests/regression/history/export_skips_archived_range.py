"""BK8: after a recovery, `export` exits 0 without the slots that only the archive holds.

Retention removes slots after the newest backup from the nodes. Three disks are lost, and restored
from that backup as the runbook says. The archive is complete. --control leaves the three data
directories empty, so the nodes' history has no range in its middle.
"""
from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    commit_orders(cluster, 1500)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 8000)
    wait_for_archived_slot(cluster, archive, last_slot, 20)

    def have_nodes_removed_history() -> bool:
        return all(cluster.metrics("memory", index)["retention_slot"] > 4000 for index in range(5))

    if not wait_until(have_nodes_removed_history, 20):
        fail_setup("retention removed no history")
    # A rule of the usual size takes days to remove the restored history again.
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "500GB")
    wait_for_stored_slot(cluster, range(5), last_slot)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
        if not IS_CONTROL:
            run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, (2, 3, 4))
    print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven"))
    last_slot = commit_orders(cluster, 10)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    if not wait_until(cluster.is_healthy, 30):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    if len(parse_rows(run_checked(cluster, "export", "--archive", archive))) != last_slot:
        fail_setup("the archive lacks orders")

    code, output, errors = cluster.run("export", "--since", "2020-01-01T00:00:00Z")
    row_count = len(parse_rows(output))
    finish(
        code == 1 or row_count == last_slot,
        f"expected {last_slot} orders or exit code 1; got {row_count} orders, exit code {code} and "
        f"{errors!r}",
    )
