"""AR3: `verify --archive` must pass after the documented repair from a later generation's backup.

A checkpoint object of generation 0 is deleted, and the objects of a backup are copied in.
--control takes the backup without an `accept-loss` before it.
"""
import shutil

from archive_helpers import list_objects, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, require_refusal, start_memory_nodes
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 5000), 20)
    checkpoint = list_objects(archive, "checkpoints")[-3]
    if not IS_CONTROL:
        for node_id in (2, 3, 4):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, (2, 3, 4))
        run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    run_checked(cluster, "backup", "--output", backup)
    cluster.kill("mirror", 0)

    checkpoint.unlink()
    require_refusal(cluster.run("verify", "--archive", archive), "failed verification")
    shutil.copytree(backup / "history", archive / "history", dirs_exist_ok=True)
    code, output, _ = cluster.run("verify", "--archive", archive)
    finish(code == 0, f"expected exit code 0 after the repair; got {code} and {output[-60:]!r}")
