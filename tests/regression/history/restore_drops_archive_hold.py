"""AR1: after all nodes are restored, retention removes orders that the archive lacks.

The nodes keep the cluster.toml from before `add-mirror`, as that command allows. The mirror is down
when all disks are lost and restored from the archive. The operator sets the retention rule again,
as the runbook says, and the mirror returns later. --control omits the loss and the restore.
"""
import shutil
import time

from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, remove_runtime_directory
from verdict import IS_CONTROL, fail_setup, finish


def start_nodes(cluster: Cluster) -> None:
    for node_id in range(5):
        cluster.start("memory", node_id, dir=node_directory)
    if not wait_until(lambda: "down" not in cluster.states().split()[5:], 20):
        fail_setup(f"the memory nodes did not start: {cluster.states()}")


with Cluster(tuning=SMALL) as cluster:
    node_directory, archive = cluster.root / "nodes", cluster.root / "archive"
    shutil.copytree(cluster.dir, node_directory)
    shutil.rmtree(cluster.dir / "data")
    start_nodes(cluster)
    cluster.start_all()
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 2000), 20)
    cluster.kill("mirror", 0)
    if not IS_CONTROL:
        for node_id in range(5):
            cluster.kill("memory", node_id)
            shutil.rmtree(node_directory / "data" / f"memory-{node_id}")
            remove_runtime_directory(cluster, node_id)
        for node_id in range(5):
            run_checked(cluster, "restore", "--id", node_id, "--input", archive, dir=node_directory)
        start_nodes(cluster)
        print(run_checked(cluster, "admin", "accept-loss", "--skip-mirror", 0).splitlines()[0])
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 10000)
    time.sleep(3)
    retention_slot = cluster.metrics("memory", 0)["retention_slot"]

    cluster.start("mirror", 0)
    wait_until(
        lambda: f'"slot": {last_slot},' in cluster.run("export", "--archive", archive)[1], 10
    )
    code, output, errors = cluster.run("export", "--archive", archive)
    print(errors)
    row_count = len(parse_rows(output))
    finish(
        code == 0 and row_count == last_slot,
        f"expected no removal beyond slot 2000, and {last_slot} archived orders; got a removal "
        f"through slot {retention_slot:.0f}, and {row_count} orders with exit code {code}",
    )
