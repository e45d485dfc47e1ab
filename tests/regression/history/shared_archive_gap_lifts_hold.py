"""AR1, AR2: a second mirror on a shared location makes retention remove unarchived orders.

mirror-0 loses its mount of the archive, and its hold keeps the history on the nodes. The operator
gives the same archive to mirror-1, which has its own size limit. The mount of mirror-0 then
returns. No hold is released. --control gives mirror-1 no limit.
"""
import time

from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    archive.mkdir()
    mount = cluster.root / "mount-of-mirror-0"
    mount.symlink_to(archive)
    start_archiving_mirror(cluster, 0, mount)
    limit = ["--max-bytes", 2 << 20, "--force"]
    options = ("--id", 1, "--host", "127.0.0.1", *([] if IS_CONTROL else limit))
    run_checked(cluster, "admin", "add-mirror", *options)
    cluster.start("mirror", 1)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 2000), 20)
    mount.unlink()
    last_slot = commit_orders(cluster, 10000)
    time.sleep(2)

    cluster.kill("mirror", 1)
    run_checked(cluster, "admin", "add-mirror", *options, "--archive", archive)
    cluster.start("mirror", 1)
    time.sleep(4)
    print("before the mount returns, the nodes have removed the slots up to", end=" ")
    print(int(cluster.metrics("memory", 0)["retention_slot"]))
    mount.symlink_to(archive)
    wait_until(lambda: cluster.metrics("memory", 0)["retention_slot"] > 4000, 15)
    retention_slot = int(cluster.metrics("memory", 0)["retention_slot"])
    code, output, errors = cluster.run("export", "--archive", archive)
    print(errors)
    row_count = len(parse_rows(output))
    finish(
        row_count >= retention_slot,
        f"expected the archive to hold the removed slots 1 to {retention_slot}; got {row_count} of "
        f"{last_slot} orders and exit code {code} from export",
    )
