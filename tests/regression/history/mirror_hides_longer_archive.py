"""BK4: `accept-loss` must not give up an unread archive without a flag or a warning.

All memory nodes lose their disks. The archiving mirror's host comes back from an earlier snapshot.
The archive is not mounted on the operator's machine. With --control it is.
"""
import shutil
import time

from cluster_harness import Cluster, run_checked
from promotion_support import describe_result
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from standby_site import wait_for_mirrored_slot
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    mirror = ("--id", 1, "--host", "127.0.0.1", "--archive", archive)
    run_checked(cluster, "admin", "add-mirror", *mirror)
    cluster.start("mirror", 1)
    wait_for_mirrored_slot(cluster, 1, commit_orders(cluster, 100))
    time.sleep(1)
    # A file-level snapshot of the mirror's host.
    cluster.kill("mirror", 1)
    data_directory = cluster.dir / "data" / "mirror-1"
    shutil.copytree(data_directory, cluster.root / "snapshot")
    cluster.start("mirror", 1)
    last_slot = commit_orders(cluster, 400)
    wait_for_mirrored_slot(cluster, 1, last_slot)
    time.sleep(3)
    print(run_checked(cluster, "verify", "--archive", archive).strip())

    cluster.kill("mirror", 1)
    for node_id in range(5):
        erase_node(cluster, node_id)
    shutil.rmtree(data_directory)
    shutil.copytree(cluster.root / "snapshot", data_directory)
    start_memory_nodes(cluster, range(5))
    cluster.start("mirror", 1)
    time.sleep(2)
    # Only the command's mount namespace lacks the archive.
    hide_archive = "" if IS_CONTROL else f"mount -t tmpfs tmpfs {archive} && "
    command = f'{hide_archive}exec "$FENCELINE_BUILD/bin/fenceline" admin accept-loss "$@"'
    result = cluster.run("-m", "sh", "-c", command, "sh", program="unshare", timeout=90)
    print(describe_result(result))
    if result[0] != 0:
        finish("--skip-archive" in result[2], "expected a refusal that names the archive")
    kept_slot = parse_loss_report(result[1])[1]
    finish(
        kept_slot == last_slot or "archive" in result[2],
        f"expected {last_slot} kept slots, or a word about the archive; got {kept_slot} and none",
    )
