"""AR2, AR1: after `accept-loss`, a mirror archives into the mount point of its unmounted volume.

The mirror restarts without its archive volume, and refuses the empty location. Three disks are
lost, and `accept-loss` runs. The volume is mounted again after more trading. --control omits the
loss of the disks and `accept-loss`.
"""
import subprocess
import time

from archive_helpers import (
    list_objects, parse_rows, read_archive_status, start_archiving_mirror, wait_for_archived_slot,
)
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, volume = cluster.root / "archive", cluster.root / "volume"
    archive.mkdir()
    volume.mkdir()
    subprocess.run(["mount", "--bind", volume, archive], check=True)
    start_archiving_mirror(cluster, 0, archive)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 6000)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    time.sleep(2)

    cluster.kill("mirror", 0)
    subprocess.run(["umount", archive], check=True)
    cluster.start("mirror", 0)
    if not wait_until(lambda: "lacks history that was archived" in cluster.log("mirror", 0), 20):
        fail_setup("the mirror did not refuse the empty location")
    if not IS_CONTROL:
        wait_for_stored_slot(cluster, range(5), last_slot)
        for node_id in (2, 3, 4):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, (2, 3, 4))
        print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven", "--skip-archive", 0))
    last_slot = commit_orders(cluster, 10000)
    wait_until(lambda: cluster.metrics("memory", 0)["retention_slot"] > 10000, 10)
    time.sleep(2)
    stray_object_count = len(list_objects(archive, "batches"))
    print("archive status without the volume:", read_archive_status(cluster))

    cluster.kill("mirror", 0)
    subprocess.run(["mount", "--bind", volume, archive], check=True)
    cluster.start("mirror", 0)
    wait_until(
        lambda: f'"slot": {last_slot},' in cluster.run("export", "--archive", archive)[1], 10
    )
    export_code, output, errors = cluster.run("export", "--archive", archive)
    row_count = len(parse_rows(output))
    print(f"export: exit code {export_code}: {errors}")
    print("verify:", cluster.run("verify", "--archive", archive))
    cluster.kill("mirror", 0)
    subprocess.run(["umount", archive], check=True)
    finish(
        stray_object_count == 0 and row_count == last_slot,
        f"expected 0 objects in the empty mount point and {last_slot} orders in the archive; got "
        f"{stray_object_count} objects and {row_count} orders",
    )
