"""BK8: `export --generation 0` omits orders of that generation which the archive holds.

The mirror is behind when `accept-loss` runs, so it archives the rest of generation 0 under the next
generation. --control keeps the mirror running.
"""
from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import Cluster, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    if not IS_CONTROL:
        cluster.kill("mirror", 0)
    last_slot = commit_orders(cluster, 3000)
    wait_for_stored_slot(cluster, range(5), last_slot)
    if IS_CONTROL:
        wait_for_archived_slot(cluster, archive, last_slot, 20)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, (2, 3, 4))
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    if not IS_CONTROL:
        cluster.start("mirror", 0)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    code, output, errors = cluster.run("export", "--archive", archive, "--generation", 0)
    row_count = len(parse_rows(output))
    finish(
        row_count == last_slot or code == 1 or "warning" in errors,
        f"expected {last_slot} orders, a warning or a refusal; got {row_count} orders, exit code "
        f"{code} and the diagnostics {errors!r}",
    )
