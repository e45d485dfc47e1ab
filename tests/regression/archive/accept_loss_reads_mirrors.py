"""`accept-loss` keeps what only a mirror or its archive holds, unless the operator goes back."""
from archive_helpers import (
    export_rows,
    require_same_orders,
    start_archiving_mirror,
    wait_for_archived_slot,
)
from cluster_harness import Cluster, run_checked
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    start_memory_nodes,
)
from verdict import fail_test, finish


def restore_nodes(cluster: Cluster, *options: object) -> None:
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, *options)
    start_memory_nodes(cluster, range(5))


def require_kept_slot(cluster: Cluster, subject: str, slot: int, *options: object) -> None:
    output = run_checked(cluster, "admin", "accept-loss", *options)
    if parse_loss_report(output)[1:] != (slot, slot):
        fail_test(f"{subject}: expected {slot} kept and shared slots; got {output!r}")


def take_backup_and_trade(cluster: Cluster, name: str) -> tuple[int, int]:
    """Returns the last slots of the backup and of the archive."""
    backup_slot = commit_orders(cluster, 10)
    run_checked(cluster, "backup", "--output", cluster.root / name)
    last_slot = commit_orders(cluster, 500)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    return backup_slot, last_slot


# With the default interval, the only checkpoint of generation 0 is that of no batch.
with Cluster() as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    start_archiving_mirror(cluster, 0, archive)

    slot, _ = take_backup_and_trade(cluster, "unused")
    restore_nodes(cluster, "--input", archive, "--to-slot", slot)
    require_kept_slot(cluster, "restore --to-slot", slot)

    slot, _ = take_backup_and_trade(cluster, "first")
    restore_nodes(cluster, "--input", cluster.root / "first")
    require_kept_slot(cluster, "--ignore-mirrors", slot, "--ignore-mirrors")

    _, slot = take_backup_and_trade(cluster, "second")
    archive.rename(cluster.root / "moved")
    restore_nodes(cluster, "--input", cluster.root / "second")
    require_kept_slot(cluster, "only the mirror", slot)
    (cluster.root / "moved").rename(archive)

    _, slot = take_backup_and_trade(cluster, "third")
    rows = export_rows(cluster)
    cluster.kill("mirror", 0)
    restore_nodes(cluster, "--input", cluster.root / "third")
    require_kept_slot(cluster, "only the archive", slot, "--skip-mirror", 0)
    require_same_orders("the kept history", export_rows(cluster), rows)
    finish(len(rows) == slot, f"expected {slot} orders; got {len(rows)}")
