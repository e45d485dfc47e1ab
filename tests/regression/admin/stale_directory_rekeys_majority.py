"""OP6, P5: `replace-memory-node` counts locked-out nodes as voting peers in another site directory.

No fault is injected. Directory A re-keys memory-0 and memory-1; directory B re-keys memory-2 before
their restart. --control runs all three commands in A.
"""
import shutil

from cluster_harness import Cluster, get_memory_states, run_checked
from operator_support import stop_nodes
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    site_copy = cluster.root / "site-copy"
    shutil.copytree(cluster.dir, site_copy, ignore=shutil.ignore_patterns("data"))
    (site_copy / "data").symlink_to(cluster.dir / "data")
    directories = {0: cluster.dir, 1: cluster.dir}
    for node_id in directories:
        run_checked(cluster, "admin", "replace-memory-node", "--id", node_id)
    directory = cluster.dir if IS_CONTROL else site_copy
    result = cluster.run("admin", "replace-memory-node", "--id", 2, dir=directory, timeout=60)
    print(result)
    if result[0] == 0:
        directories[2] = directory
    for node_id, directory in directories.items():
        stop_nodes(cluster, [("memory", node_id)])
        cluster.start("memory", node_id, dir=directory)
    exit_code = cluster.submit(timeout=20)[0]
    finish(
        exit_code == 0,
        "expected a refused command, or trading once the re-keyed nodes run; got command exit code "
        f"{result[0]}, submit exit code {exit_code}, memory nodes {get_memory_states(cluster)}",
    )
