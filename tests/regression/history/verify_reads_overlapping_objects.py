"""AR3: `verify --archive` names a damaged object even if another one holds the same batches.

The objects of a backup overlap those of the archive, as those of a second mirror do.
"""
import shutil

from archive_helpers import list_objects, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders, corrupt_segment
from verdict import fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    for _round in range(4):
        wait_for_archived_slot(cluster, archive, commit_orders(cluster, 400), 20)
    cluster.kill("mirror", 0)
    run_checked(cluster, "backup", "--output", backup)
    own_count = len(list_objects(archive, "batches"))
    shutil.copytree(backup / "history", archive / "history", dirs_exist_ok=True)
    paths = list_objects(archive, "batches")
    if len(paths) == own_count:
        fail_setup("the backup has the same objects as the archive")
    run_checked(cluster, "verify", "--archive", archive)

    missed_names = []
    for path in paths:
        corrupt_segment(path, 20, size=1)
        exit_code, output, _ = cluster.run("verify", "--archive", archive)
        if exit_code != 1 or path.name not in output:
            missed_names.append(path.name)
        corrupt_segment(path, 20, size=1)
    finish(not missed_names, f"expected {len(paths)} named objects; missed {missed_names}")
