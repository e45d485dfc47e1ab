"""LM6, RD10: copies of the engine print one digest per slot, also from an abandoned snapshot.

A snapshot is at slot 2. A restore abandons that slot, and another order gets it. The engine
restarts with --last-slot 2. With --control the backup includes slot 2.
"""
import json

from cluster_harness import BIN, PIPE, Cluster, run_checked
from site_restore import restore_cluster
from verdict import IS_CONTROL, finish


def run_engine(cluster: Cluster, *options: object) -> tuple[int, str]:
    command = [BIN / "matching-engine", "--cluster", cluster.dir, "--last-slot", 2, *options]
    engine = cluster.popen(command, stdout=PIPE)
    output = engine.communicate(timeout=20)[0]
    return engine.returncode, json.loads(output.splitlines()[-1])["digest"][:12]


with Cluster() as cluster:
    cluster.start_all()
    backup_path, snapshot_path = cluster.root / "backup", cluster.root / "book"
    run_checked(cluster, "submit", "--client", 1, input="BUY 1 100\n")
    if not IS_CONTROL:
        run_checked(cluster, "backup", "--output", backup_path)
    run_checked(cluster, "submit", "--client", 2, input="BUY 2 99\n")
    if IS_CONTROL:
        run_checked(cluster, "backup", "--output", backup_path)
    run_engine(cluster, "--snapshot", snapshot_path)
    restore_cluster(cluster, backup_path)
    run_checked(cluster, "submit", "--client", 3, input="SELL 7 200\n")
    expected, actual = run_engine(cluster), run_engine(cluster, "--snapshot", snapshot_path)
    finish(
        expected[0] == 0 and actual == expected,
        f"expected the exit code and digest {expected}; got {actual}",
    )
