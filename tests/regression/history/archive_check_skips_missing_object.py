"""AR3, BK8: after `accept-loss`, a missing archive object of expired history passes `verify`.

Retention removes the oldest slots from the memory nodes, so the archive has their only copy. Three
disks are lost, and `accept-loss` keeps every slot. One early archive object is then deleted.
--control omits the loss of the disks and `accept-loss`.
"""
from archive_helpers import list_objects, parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    first_object_count = len(list_objects(archive, "batches"))
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    # The largest of these objects holds orders from slot 101 on.
    missing_object = max(
        list_objects(archive, "batches")[first_object_count:], key=lambda path: path.stat().st_size
    )
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 10000)
    wait_for_archived_slot(cluster, archive, last_slot, 20)

    def have_nodes_removed_history() -> bool:
        return all(cluster.metrics("memory", index)["retention_slot"] > 4000 for index in range(5))

    if not wait_until(have_nodes_removed_history, 20):
        fail_setup("retention removed no history")
    if not IS_CONTROL:
        wait_for_stored_slot(cluster, range(5), last_slot)
        for node_id in (2, 3, 4):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, (2, 3, 4))
        print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven"))
    last_slot = commit_orders(cluster, 10)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    if len(parse_rows(run_checked(cluster, "export", "--archive", archive))) != last_slot:
        fail_setup("the intact archive lacks orders")

    missing_object.unlink()
    verify_code, verify_output, _ = cluster.run("verify", "--archive", archive)
    export_code, export_output, export_errors = cluster.run("export", "--archive", archive)
    row_count = len(parse_rows(export_output))
    print(f"verify: exit code {verify_code}: {verify_output.strip()}")
    print(f"export: exit code {export_code}, {row_count} of {last_slot} orders: {export_errors}")
    finish(
        verify_code == 1 and export_code == 1,
        f"expected exit code 1 from verify and export for a missing object; got {verify_code} and "
        f"{export_code}, with {row_count} of {last_slot} orders exported",
    )
