"""D7, BK1: `backup --offline` of stale directory copies exits 0 while the cluster is running.

The operator's directory holds earlier copies of the data directories. The nodes run, and have
acknowledged later orders. --control omits --offline.
"""
import shutil

from archive_helpers import parse_rows
from cluster_harness import NODES, SMALL, Cluster, run_checked
from restore_helpers import commit_orders
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 100)
    for node in NODES:
        cluster.nodes[node].terminate()
    for node in NODES:
        cluster.nodes[node].wait()
    operator_directory, backup = cluster.root / "operator", cluster.root / "backup"
    shutil.copytree(cluster.dir, operator_directory)
    # The operator's machine has none of the nodes' high-water marks.
    config_path = operator_directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(cluster.shm, "/dev/shm"))
    cluster.start_all()
    last_slot = commit_orders(cluster, 100)
    options = () if IS_CONTROL else ("--offline",)
    code, _, errors = cluster.run("backup", "--output", backup, *options, dir=operator_directory)
    count = len(parse_rows(run_checked(cluster, "export", "--archive", backup))) if code == 0 else 0
    finish(
        code == 1 or count == last_slot or "warning" in errors,
        f"expected {last_slot} orders, a warning or a refusal; got exit code {code}, {count} "
        f"orders and the diagnostics {errors!r}",
    )
