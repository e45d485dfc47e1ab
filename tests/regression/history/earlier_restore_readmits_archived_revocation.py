"""KE1, BK5: a revocation that the archive and a running mirror hold must stay in effect.

The operator's directory is copied, client 1 is revoked, and more orders commit. The nodes are
restored from the archive to a slot before the revocation, and `accept-loss` runs in the copy.
With --control they are restored to the archive's end.
"""
import shutil
import time

from cluster_harness import Cluster, run_checked
from promotion_support import describe_result
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from standby_site import wait_for_mirrored_slot
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    mirror = ("--id", 0, "--host", "127.0.0.1", "--archive", archive)
    run_checked(cluster, "admin", "add-mirror", *mirror)
    cluster.start("mirror", 0)
    target_slot = commit_orders(cluster, 100)
    copy_directory = cluster.root / "copy"
    shutil.copytree(cluster.dir, copy_directory, ignore=shutil.ignore_patterns("data"))
    run_checked(cluster, "admin", "revoke-client", "--client", 1)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100))
    time.sleep(3)
    print(run_checked(cluster, "verify", "--archive", archive).strip())

    target = () if IS_CONTROL else ("--to-slot", target_slot)
    for node_id in range(5):
        erase_node(cluster, node_id)
    # Only the older copy of the operator's log survives.
    shutil.rmtree(cluster.dir / "operator-log")
    shutil.copytree(copy_directory / "operator-log", cluster.dir / "operator-log")
    for node_id in range(5):
        output = run_checked(cluster, "restore", "--id", node_id, "--input", archive, *target)
    print(output.strip())
    start_memory_nodes(cluster, range(5))
    result = cluster.run("admin", "accept-loss", timeout=90)
    print(describe_result(result))
    if result[0] != 0:
        finish("outdated" in result[2], f"expected the log to be refused; got {result[2]!r}")
    commit_orders(cluster, 1)
    exit_code, output, errors = cluster.submit(client=1)
    finish(
        exit_code != 0,
        f"expected the revoked client to be refused; got exit code {exit_code}, {output.strip()}",
    )
