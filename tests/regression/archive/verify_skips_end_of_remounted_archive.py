"""AR3: `verify --archive` passes a truncated archive without a warning if its path differs.

The operator's machine mounts the archive elsewhere than the mirror's host. The nodes run, and the
operator has operator.key. --control uses the path of cluster.toml.
"""
import time

from archive_helpers import list_objects, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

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
    for path in {*list_objects(archive, "batches"), *list_objects(archive, "checkpoints")}:
        if path not in old_objects:
            path.unlink()
    if not IS_CONTROL:
        archive = archive.rename(cluster.root / "operator-mount")
    code, output, errors = cluster.run("verify", "--archive", archive)
    finish(
        code == 1 or (not IS_CONTROL and "newest objects would not show" in errors),
        f"expected exit code 1 or a warning, since slots up to {last_slot} were archived; got "
        f"{code}, {output.strip()[:50]!r} and the diagnostics {errors!r}",
    )
