"""OP2: with a stale cluster.toml, `status` shows locked-out memory nodes as healthy.

memory-0 takes its own replacement, and memory-1 is down during its own. --control replaces nothing.
"""
import json
import shutil

from cluster_harness import Cluster, run_checked, wait_until
from verdict import IS_CONTROL, finish

EXPECTED_STATES = ["healthy" if IS_CONTROL else "replaced"] * 2 + ["healthy"] * 3


def read_stale_states(cluster: Cluster) -> list[str]:
    status = json.loads(run_checked(cluster, "status", "--json", dir=cluster.root / "site-copy"))
    return [node["state"] for node in status["memory_nodes"]]


with Cluster() as cluster:
    cluster.start_all()
    site_copy = cluster.root / "site-copy"
    shutil.copytree(cluster.dir, site_copy, ignore=shutil.ignore_patterns("data"))
    (site_copy / "data").symlink_to(cluster.dir / "data")
    cluster.kill("memory", 1)
    for node_id in range(0 if IS_CONTROL else 2):
        run_checked(cluster, "admin", "replace-memory-node", "--id", node_id)
    cluster.start("memory", 1, dir=site_copy)
    duration = wait_until(lambda: read_stale_states(cluster) == EXPECTED_STATES, 20)
    finish(duration is not None, f"expected {EXPECTED_STATES}; got {read_stale_states(cluster)}")
