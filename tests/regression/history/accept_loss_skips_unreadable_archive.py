"""D2, BK4: `accept-loss` abandons the orders that only an unmounted archive holds, with a warning.

All disks and the mirror's host are lost, and the nodes are restored from an earlier backup. The
archive's directory is absent on the operator's machine. --control leaves it in place.
"""
from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import Cluster, run_checked
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    archive, moved_archive = cluster.root / "archive", cluster.root / "moved"
    start_archiving_mirror(cluster, 0, archive)
    commit_orders(cluster, 100)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 500)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    cluster.kill("mirror", 0)
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    if not IS_CONTROL:
        archive.rename(moved_archive)
    code, output, errors = cluster.run("admin", "accept-loss", "--keep-unproven", timeout=60)
    print(errors)
    if code != 0:
        if moved_archive.exists():
            moved_archive.rename(archive)
        cluster.start("mirror", 0)
        output = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    kept_slot = parse_loss_report(output)[1]
    finish(
        kept_slot == last_slot,
        f"expected {last_slot} kept slots, at once or after a refusal; got exit code {code} and "
        f"{kept_slot} kept slots",
    )
