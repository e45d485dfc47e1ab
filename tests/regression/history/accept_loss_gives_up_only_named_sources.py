"""BK4: `accept-loss` reads each mirror and archive, or changes nothing and names its flag.

All disks are lost and restored from an earlier backup. The mirror is dead, and then has an empty
disk. Its archive is unmounted, and then lacks an object.
"""
import shutil

from archive_helpers import list_objects, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    require_refusal,
    start_memory_nodes,
)
from verdict import fail_setup, fail_test, finish


def require_unchanged_refusal(cause: str, *options: object) -> None:
    result = cluster.run("admin", "accept-loss", *options, timeout=60)
    require_refusal(result, cause)
    if "sealed" in get_memory_states(cluster):
        fail_test(f"expected no sealed node after {result[2]!r}; got {cluster.states()}")


with Cluster() as cluster:
    cluster.start_all()
    archive, moved_path = cluster.root / "archive", cluster.root / "moved"
    start_archiving_mirror(cluster, 0, archive)
    commit_orders(cluster, 100)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 200, prefix="middle"), 20)
    last_slot = commit_orders(cluster, 300)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    cluster.kill("mirror", 0)
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))

    require_unchanged_refusal("mirror-0 (--skip-mirror 0)")
    require_unchanged_refusal("cluster.toml has no mirror-7", "--skip-mirror", 7)

    archive.rename(moved_path)
    require_unchanged_refusal("the archive of mirror-0 (--skip-archive 0)", "--skip-mirror", 0)
    shutil.rmtree(cluster.dir / "data" / "mirror-0")
    cluster.start("mirror", 0)
    if not wait_until(lambda: cluster.status()["mirrors"][0]["state"] != "down", 20):
        fail_setup("the empty mirror did not start")
    require_unchanged_refusal("the archive of mirror-0 (--skip-archive 0)")
    cluster.kill("mirror", 0)
    shutil.rmtree(archive, ignore_errors=True)
    moved_path.rename(archive)

    # The orders are encrypted, so the size identifies an object that follows the backup.
    object_paths, byte_count = list_objects(archive, "batches"), 0
    while byte_count < 200_000:
        object_path = object_paths.pop(0)
        byte_count += object_path.stat().st_size
    object_path.rename(moved_path)
    require_unchanged_refusal("--skip-unreadable-data", "--skip-mirror", 0)
    moved_path.rename(object_path)

    code, output, errors = cluster.run("admin", "accept-loss", "--skip-mirror", 0, timeout=60)
    finish(
        code == 0 and parse_loss_report(output)[1] == last_slot and "without mirror-0" in errors,
        f"expected {last_slot} kept slots and a warning of mirror-0; got {(code, output, errors)}",
    )
