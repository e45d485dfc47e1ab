"""AR1, AR2: after a restore from the archive, a rebuilt mirror archives into a bare mount point.

All disks of the site are lost, also the mirror's. `restore` and `accept-loss` read the archive, so
they know that it is in use. The mirror then starts before its volume is mounted, and retention
follows the second archive. --control keeps the mirror's data directory.
"""
import shutil
import time

from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import stop_node
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, volume = cluster.root / "archive", cluster.root / "unmounted-volume"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 4000), 20)
    commit_orders(cluster, 2000)
    time.sleep(2)
    stop_node(cluster, "mirror", 0)
    if not IS_CONTROL:
        shutil.rmtree(cluster.dir / "data" / "mirror-0")
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", archive)
    start_memory_nodes(cluster, range(5))
    run_checked(cluster, "admin", "accept-loss", "--skip-mirror", 0, timeout=90)
    cluster.start_all()
    archive.rename(volume)
    archive.mkdir()
    cluster.start("mirror", 0)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2_000_000, "--force")
    last_slot = commit_orders(cluster, 8000)
    time.sleep(4)
    removed_slot = int(cluster.metrics("memory", 0)["retention_slot"])
    archived_slot = len(run_checked(cluster, "export", "--archive", volume).splitlines())
    finish(
        removed_slot <= archived_slot,
        f"expected retention to stop at slot {archived_slot}, where the archive ends; got a "
        f"removal through slot {removed_slot} of {last_slot}",
    )
