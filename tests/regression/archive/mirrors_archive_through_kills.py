"""Two mirrors that are killed in turn write one archive, which restores the whole cluster.

Retention waits for the archive, also before the mirrors have first started. `tail` and `export`
read the removed history from it.
"""
import random
import time

from archive_helpers import (
    export_rows,
    read_archive_status,
    require_same_orders,
    wait_for_archived_slot,
)
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, read_stream
from site_restore import restore_cluster
from verdict import fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    for mirror_id in (0, 1):
        options = ("--id", mirror_id, "--host", "127.0.0.1", "--archive", archive)
        run_checked(cluster, "admin", "add-mirror", *options)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    commit_orders(cluster, 6000)
    if cluster.metrics("memory", 0)["retention_slot"] != 0:
        fail_test("retention has removed history that was not archived")

    generator = random.Random(1)
    for mirror_id in (0, 1):
        cluster.start("mirror", mirror_id)
    for step in range(8):
        last_slot = commit_orders(cluster, 1000)
        time.sleep(generator.random() / 2)
        cluster.kill("mirror", step % 2)
        cluster.start("mirror", step % 2)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    if not wait_until(lambda: cluster.metrics("memory", 0)["retention_slot"] > 6000, 20):
        fail_test(f"retention did not follow the archive: {read_archive_status(cluster)}")
    rows = export_rows(cluster, "--archive", archive)

    require_same_orders("export from the cluster", export_rows(cluster), rows)
    require_same_orders("tail", read_stream(cluster)[1], rows)

    restore_cluster(cluster, archive)
    next_slot = commit_orders(cluster, 1)
    require_same_orders("the restored cluster", export_rows(cluster)[:-1], rows)
    wait_for_archived_slot(cluster, archive, next_slot, 20)
    status = read_archive_status(cluster)
    finish(
        len(rows) == last_slot == next_slot - 1 and not status["failing"] and status["gaps"] == 0,
        f"expected {last_slot} orders; got {len(rows)}, then slot {next_slot}, and {status}",
    )
