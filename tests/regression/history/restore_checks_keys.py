"""K3, KE1: `restore` verifies signatures, and installs revocations that follow its end.

The restoring host has no operator-log, so only the input can supply them.
"""
import shutil
from pathlib import Path

from archive_helpers import list_objects, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import NODES, SMALL, STABLE, Cluster, get_data_directory, run_checked
from restore_helpers import (
    commit_orders,
    corrupt_segment,
    erase_node,
    require_refusal,
    start_memory_nodes,
)
from verdict import fail_test, finish


def restore_node(source: Path, *options: object) -> tuple[int | None, str, str]:
    erase_node(cluster, 0)
    return cluster.run("restore", "--id", 0, "--input", source, *options)


with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    target_slot = commit_orders(cluster, 3000)
    wait_for_archived_slot(cluster, archive, target_slot, 20)
    run_checked(cluster, "backup", "--output", backup)
    reader_directory = cluster.root / "reader"
    (reader_directory / "keys").mkdir(parents=True)
    shutil.copy(cluster.dir / "keys" / "subscriber.key", reader_directory / "keys")
    # Any three replicas include a signer of each checkpoint.
    for replica_id in range(3):
        run_checked(cluster, "admin", "replace-replica", "--id", replica_id)
        cluster.kill("replica", replica_id)
        cluster.start_all()
    run_checked(cluster, "admin", "add-subscriber", "--name", "risk")
    run_checked(cluster, "admin", "rotate-stream-key", "--no-wait")
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 1), 20)
    shutil.copy(cluster.dir / "cluster.toml", reader_directory)
    for node in [*NODES, ("mirror", 0)]:
        cluster.kill(*node)

    if (result := restore_node(backup))[0] != 0:
        fail_test(f"expected operator-log to name the backup's signers; got {result}")
    shutil.rmtree(cluster.dir / "operator-log")
    require_refusal(restore_node(backup), "--skip-signature-check")
    if list(get_data_directory(cluster, 0).glob("*")):
        fail_test("the refused restore left files")
    if (result := restore_node(backup, "--skip-signature-check"))[0] != 0:
        fail_test(f"expected --skip-signature-check to restore the backup; got {result}")

    # Its signers are known only from the replacements that follow the slot.
    if (result := restore_node(archive, "--to-slot", target_slot))[0] != 0 or result[2]:
        fail_test(f"expected a restore without a diagnostic; got {result}")
    start_memory_nodes(cluster, [0])
    exit_code, output, errors = cluster.run("export", dir=reader_directory)
    if exit_code != 1 or output or "revoked" not in errors:
        fail_test(f"expected a refusal of the revoked key; got {exit_code} and {errors!r}")

    corrupt_segment(list_objects(archive, "batches")[-1], 20, size=1)
    # A checkpoint after that segment would make it unnecessary.
    last_checkpoint = list_objects(archive, "checkpoints")[-1]
    if int(last_checkpoint.name.split("-")[1]) > target_slot:
        corrupt_segment(last_checkpoint, 20, size=1)
    exit_code, _, errors = restore_node(archive, "--to-slot", target_slot, "--skip-signature-check")
    finish(
        exit_code == 0 and "may admit keys that were revoked" in errors,
        f"expected a restore with a warning of the damaged end; got {exit_code} and {errors!r}",
    )
