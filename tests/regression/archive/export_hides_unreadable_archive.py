"""`export` and `accept-loss` fail if they need a mirror's archive and cannot read it.

Neither continues with only a part of the history. The control run leaves the archive readable.
"""
from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    require_refusal,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_setup, fail_test, finish


def has_removed_slot(slot: int) -> bool:
    nodes = [("mirror", 0), *(("memory", node_id) for node_id in range(5))]
    return all(cluster.metrics(*node).get("retention_slot", 0) > slot for node in nodes)


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    backup_slot = commit_orders(cluster, 10)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 6 << 20, "--force")
    last_slot = commit_orders(cluster, 10000)
    wait_for_archived_slot(cluster, archive, last_slot, 60)
    if not wait_until(lambda: has_removed_slot(backup_slot), 60):
        fail_setup(f"retention has not removed slot {backup_slot + 1}")
    if not IS_CONTROL:
        # This is the view of any host except the mirror's.
        archive.rename(cluster.root / "unmounted-archive")
        require_refusal(cluster.run("export", timeout=90), str(archive))
    elif (row_count := len(run_checked(cluster, "export", timeout=90).splitlines())) != last_slot:
        fail_test(f"expected {last_slot} orders; got {row_count}")

    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, range(5))
    # This empties the mirror's cache of batches.
    cluster.kill("mirror", 0)
    cluster.start("mirror", 0)
    if not wait_until(lambda: "first_slot" in cluster.status()["mirrors"][0], 60):
        fail_setup("the mirror has not restarted")
    if not IS_CONTROL:
        require_refusal(cluster.run("admin", "accept-loss"), "the archive of mirror-0")
        finish(True, "expected and got two refusals")
    kept_slot = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))[1]
    finish(kept_slot == last_slot, f"expected {last_slot} kept slots; got {kept_slot}")
