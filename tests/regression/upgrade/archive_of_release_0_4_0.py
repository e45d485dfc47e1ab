"""The mirror, archive, backup and restored store of release 0.4.0 must open whole.

That release has listed the slots that retention removed as a lost range of the later generation.
Only the archive holds them. tests/fixtures/write-archive describes the data.
"""
import re
import shutil

from archive_helpers import (
    export_rows,
    list_objects,
    parse_rows,
    require_same_orders,
    wait_for_archived_slot,
)
from cluster_harness import NODES, get_data_directory, run_checked
from release_fixture import ReleaseCluster
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    read_stream,
    require_refusal,
    start_memory_nodes,
)
from verdict import fail_test, finish


def erase_all_nodes() -> None:
    for node in NODES:
        cluster.kill(*node)
    for node_id in range(5):
        erase_node(cluster, node_id)


def accept_loss(expected_slot: int) -> int:
    """Returns the new generation, once its replicas run."""
    start_memory_nodes(cluster, range(5))
    generation, kept_slot, _ = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))
    if kept_slot != expected_slot:
        fail_test(f"expected {expected_slot} kept slots; got {kept_slot}")
    cluster.start_all()
    return generation


with ReleaseCluster("0.4.0", "archive") as cluster:
    stage = cluster.stage_directory
    archive, backup = stage / "archive", stage / "backup"
    config_path = cluster.dir / "cluster.toml"
    text = re.sub(r'archive = ".*"', f'archive = "{archive}"', config_path.read_text())
    config_path.write_text(text)
    rows = parse_rows((stage / "stream").read_text())
    generation = rows[0]["generation"]

    wait_for_archived_slot(cluster, archive, len(rows), 5)
    wait_for_archived_slot(cluster, backup, len(rows), 5)
    require_same_orders("the archive", export_rows(cluster, "--archive", archive), rows)
    backup_rows = export_rows(cluster, "--archive", backup)
    require_same_orders("the backup", backup_rows, rows[backup_rows[0]["slot"] - 1:])
    earlier_rows = export_rows(cluster, "--archive", archive, "--generation", 0)
    require_same_orders("generation 0", earlier_rows, rows[:500])
    for path in list_objects(archive, "batches")[:-1]:
        contents = path.read_bytes()
        path.unlink()
        exit_code = cluster.run("verify", "--archive", archive)[0]
        # Generation 0 can end with heartbeats that the later one has abandoned.
        if exit_code != 1 and len(export_rows(cluster, "--archive", archive)) != len(rows):
            fail_test(f"expected verify to fail without {path}; got exit code {exit_code}")
        path.write_bytes(contents)

    cluster.start_all()
    cluster.start("mirror", 0)
    require_same_orders("the nodes and the archive", export_rows(cluster), rows)
    arguments = ("--source", "mirrors", "--from", 1, "--generation", generation, "--to", len(rows))
    mirrored_rows = parse_rows(run_checked(cluster, "tail", *arguments, "--json"))
    require_same_orders("the mirror", mirrored_rows, rows)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 200, size=200), 30)
    cluster.kill("mirror", 0)
    archive.rename(stage / "unmounted")
    require_refusal(cluster.run("export"), str(archive))
    (stage / "unmounted").rename(archive)

    erase_all_nodes()
    shutil.copytree(stage / "restored", get_data_directory(cluster, 0))
    accept_loss(450)

    # As after a lifecycle rule. The statement of the generation then comes from operator-log.
    shutil.rmtree(archive / "generations")
    for slot in (100, len(rows)):
        erase_all_nodes()
        for node_id in range(5):
            options = ("--input", archive, "--generation", generation, "--to-slot", slot)
            run_checked(cluster, "restore", "--id", node_id, *options)
        stream = read_stream(cluster, generation=accept_loss(slot))[1]
        require_same_orders(f"the restore through slot {slot}", stream, rows[:slot])
    finish(len(rows) == 700, f"expected 700 orders in the fixture; got {len(rows)}")
