"""`accept-loss` must work at a site whose promotion was abandoned as site-fence.md describes.

An unplanned `promote` is killed once it has recorded its generation, and before a node has entered
that. The old site returns, the operator abandons the promotion, and trading continues. Later three
disks are lost. With --control no promotion is started.
"""
import shutil

from cluster_harness import NODES, Cluster, run_checked
from interruption import kill_before_file
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    for node in NODES:
        cluster.kill(*node)
    if not IS_CONTROL:
        # The report follows the generation.
        arguments = west.get_promote_arguments("--old-site-is-stopped")
        kill_before_file(cluster, "operator-log/report-", *arguments)
        log_paths = map(west.get_log_path, west.list_servers("memory"))
        if any("entered history" in path.read_text() for path in log_paths):
            fail_setup("the command was killed only after the Enter step")

    start_memory_nodes(cluster, range(5))
    run_checked(cluster, "admin", "vote-without-standby")
    west.kill_servers([("mirror", 0)])
    shutil.rmtree(west.directory / "data" / "mirror-0")
    west.start_servers([("mirror", 0)])
    cluster.start_all()
    last_slot = commit_orders(cluster, 100, size=10)
    wait_for_stored_slot(cluster, range(5), last_slot)

    for node_id in range(3):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, range(3))
    result = cluster.run("admin", "accept-loss", "--keep-unproven", timeout=60)
    print(describe_result(result))
    exit_code = cluster.submit(client=1, timeout=10)[0]
    finish(
        exit_code == 0,
        f"expected accept-loss to continue after slot {last_slot}; got exit code {result[0]} and "
        f"{result[2]!r}",
    )
