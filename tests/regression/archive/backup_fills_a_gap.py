"""After `release-archive-hold` the archive has a gap, which the objects of a backup fill."""
import shutil

from archive_helpers import (
    export_rows,
    read_archive_status,
    start_archiving_mirror,
    wait_for_archived_slot,
)
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, require_refusal
from verdict import fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 1500), 20)
    cluster.kill("mirror", 0)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    last_slot = commit_orders(cluster, 8000)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "admin", "release-archive-hold", "--id", 0)

    def have_nodes_removed_history() -> bool:
        return all(cluster.metrics("memory", index)["retention_slot"] > 4000 for index in range(5))

    if not wait_until(have_nodes_removed_history, 20):
        fail_test("retention still waits for the archive")
    cluster.start("mirror", 0)
    if not wait_until(lambda: read_archive_status(cluster).get("gaps") == 1, 20):
        fail_test(f"expected one gap in status; got {read_archive_status(cluster)}")
    require_refusal(cluster.run("export", "--archive", archive), "no object holds batches")
    require_refusal(cluster.run("verify", "--archive", archive), "failed verification")

    cluster.kill("mirror", 0)
    shutil.copytree(backup / "history", archive / "history", dirs_exist_ok=True)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    order_count = len(export_rows(cluster, "--archive", archive))
    finish(order_count == last_slot, f"expected {last_slot} orders; got {order_count}")
