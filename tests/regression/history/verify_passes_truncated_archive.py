"""W6, AR3: `verify --archive` exits 0 after the archive's newest objects were deleted.

The nodes run, and their archive hold states that the archive reaches further. --control deletes
only one older object.
"""
import time

from archive_helpers import list_objects, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster
from restore_helpers import commit_orders
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 2000), 20)
    old_objects = {*list_objects(archive, "batches"), *list_objects(archive, "checkpoints")}
    last_slot = commit_orders(cluster, 4000)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    time.sleep(2)
    cluster.kill("mirror", 0)
    objects = [*list_objects(archive, "batches"), *list_objects(archive, "checkpoints")]
    new_objects = [path for path in objects if path not in old_objects]
    for path in new_objects[:1] if IS_CONTROL else new_objects:
        path.unlink()
    code, output, _ = cluster.run("verify", "--archive", archive)
    finish(
        code == 1,
        f"expected exit code 1, since slots up to {last_slot} were archived; got {code} and "
        f"{output.strip()[:70]!r}",
    )
