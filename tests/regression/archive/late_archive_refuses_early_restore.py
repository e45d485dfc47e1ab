"""`restore --to-slot` must reach every slot of the archive.

A running mirror gets its archive later. In the control, it has the archive from its first start.
"""
from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import NODES, SMALL, STABLE, Cluster, run_checked
from restore_helpers import commit_orders, erase_node
from standby_site import wait_for_mirrored_slot
from verdict import IS_CONTROL, finish

with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    archive = cluster.root / "archive"
    cluster.start_all()
    options = ("--archive", archive) if IS_CONTROL else ()
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1", *options)
    cluster.start("mirror", 0)
    early_slot = commit_orders(cluster, 200)
    last_slot = commit_orders(cluster, 3000)
    wait_for_mirrored_slot(cluster, 0, last_slot)
    cluster.nodes["mirror", 0].terminate()
    cluster.nodes["mirror", 0].wait()
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, last_slot, 30)
    print(run_checked(cluster, "verify", "--archive", archive).strip())
    for node in [*NODES, ("mirror", 0)]:
        cluster.kill(*node)
    erase_node(cluster, 0)
    exit_code, output, errors = cluster.run(
        "restore", "--id", 0, "--input", archive, "--to-slot", early_slot
    )
    finish(
        exit_code == 0,
        f"expected a restore through slot {early_slot}; got exit code {exit_code}:"
        f" {(errors or output)!r}",
    )
