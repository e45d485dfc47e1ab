"""`verify` needs only cluster.toml. It, `export` and `restore` name a damaged or missing object."""
import json
from pathlib import Path

from archive_helpers import create_public_directory, list_objects
from cluster_harness import NODES, SMALL, Cluster, get_data_directory, run_checked
from restore_helpers import commit_orders, corrupt_segment, erase_node, require_refusal
from verdict import fail_test, finish


def require_named(cluster: Cluster, paths: list[Path]) -> None:
    exit_code, output, errors = cluster.run("verify", "--archive", backup, dir=public_directory)
    for path in paths:
        if exit_code != 1 or str(path).split("-0000")[0] not in output + errors:
            fail_test(f"expected verify to name {path}; got {exit_code} and {output + errors!r}")


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 5000)
    backup = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup)
    for node in NODES:
        cluster.kill(*node)
    erase_node(cluster, 0)
    public_directory = create_public_directory(cluster)
    segments = list_objects(backup, "batches")
    checkpoints = list_objects(backup, "checkpoints")
    for path in [*segments, *checkpoints, backup / "history/0/untrimmed-logs"]:
        contents = path.read_bytes()
        corrupt_segment(path, len(contents) // 2, 1)
        for is_removed in (False, True):
            if is_removed:
                path.unlink()
            require_named(cluster, [path])
            if path in segments:
                name = path.name.split("-")[0]
                require_refusal(cluster.run("export", "--archive", backup), name)
                require_refusal(cluster.run("restore", "--id", 0, "--input", backup), name)
                if list(get_data_directory(cluster, 0).glob("*")):
                    fail_test(f"the restore that failed at {path} left files")
        path.write_bytes(contents)

    report = json.loads(
        run_checked(cluster, "verify", "--archive", backup, "--json", dir=public_directory)
    )
    for path in (segments[0], segments[2]):
        path.unlink()
    require_named(cluster, [segments[0], segments[2]])
    finish(
        report["last_slot"] == last_slot and 3000 < report["last_signed_slot"] <= last_slot,
        f"expected {last_slot} slots, most of them signed; got {report}",
    )
