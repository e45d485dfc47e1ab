"""BK1: `backup --offline` of stale copies exits 0 without a warning if it cannot load a key.

All five nodes run, and have acknowledged later orders. The backup host has cluster.toml and the
copies, and no key. --control gives it the keys.
"""
import shutil

from archive_helpers import create_public_directory, parse_rows
from cluster_harness import SMALL, Cluster, run_checked
from operator_support import stop_nodes
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 100)
    stop_nodes(cluster)
    directory, backup = create_public_directory(cluster), cluster.root / "backup"
    for name in ("data", "keys") if IS_CONTROL else ("data",):
        shutil.copytree(cluster.dir / name, directory / name)
    # The backup host has none of the nodes' high-water marks.
    config_path = directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(cluster.shm, "/dev/shm"))
    cluster.start_all()
    last_slot = commit_orders(cluster, 100)
    code, _, errors = cluster.run("backup", "--offline", "--output", backup, dir=directory)
    count = len(parse_rows(run_checked(cluster, "export", "--archive", backup))) if code == 0 else 0
    finish(
        code == (1 if IS_CONTROL else 0) and "old copies" in errors,
        f"expected a refusal with keys and a warning without; got exit code {code}, {count} of "
        f"{last_slot} orders and the diagnostics {errors!r}",
    )
