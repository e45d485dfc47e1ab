"""`accept-loss` needs no flag for an unmounted archive whose end its mirror has listed and holds.

All memory nodes lose their disks, and the mirror restarts without them. With --control it runs on.
"""
from cluster_harness import Cluster, run_checked, wait_until
from promotion_support import describe_result
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from standby_site import wait_for_mirrored_slot
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    mirror = ("--id", 0, "--host", "127.0.0.1", "--archive", archive)
    run_checked(cluster, "admin", "add-mirror", *mirror)
    cluster.start("mirror", 0)
    last_slot = commit_orders(cluster, 100)
    wait_for_mirrored_slot(cluster, 0, last_slot)
    if not wait_until(lambda: cluster.metrics("mirror", 0).get("archive_batches"), 30):
        fail_setup("the mirror has archived nothing")
    for node_id in range(5):
        erase_node(cluster, node_id)
    if not IS_CONTROL:
        stop_node(cluster, "mirror", 0)
        cluster.start("mirror", 0)
    start_memory_nodes(cluster, range(5))
    wait_until(lambda: cluster.metrics("mirror", 0).get("archive_listed"), 30)

    # Only the command's mount namespace lacks the archive.
    command = (
        f"mount -t tmpfs tmpfs {archive} && "
        'exec "$FENCELINE_BUILD/bin/fenceline" admin accept-loss "$@"'
    )
    result = cluster.run("-m", "sh", "-c", command, "sh", program="unshare", timeout=90)
    finish(
        result[0] == 0 and parse_loss_report(result[1])[1] == last_slot,
        f"expected {last_slot} kept slots without a flag; got {describe_result(result)}",
    )
