"""OP8, OP7: `backup`, `inspect` and `verify` take the leftover directories of replaced nodes for an
intact majority.

The memory nodes move to new hosts with `replace-memory-node`. Later the operator's machine reaches
no memory node. --control moves the leftover directories away; the commands then fail or warn.
"""
import shutil

from cluster_harness import Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, fail_test, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    for node_id in range(5):
        host = f"127.0.61.{10 + node_id}"
        run_checked(cluster, "admin", "replace-memory-node", "--id", node_id, "--host", host)
        stop_node(cluster, "memory", node_id)
        directory = shutil.copytree(cluster.dir / "bundles" / host, cluster.root / host)
        # The new host has its own /dev/shm.
        config_path = directory / "cluster.toml"
        config_path.write_text(
            config_path.read_text().replace(cluster.shm, f"{cluster.shm}/{host}")
        )
        cluster.start("memory", node_id, dir=directory)
        if not wait_until(cluster.is_healthy, 20):
            fail_setup(f"memory-{node_id} did not rejoin: {cluster.states()}")
    last_slot = commit_orders(cluster, 9000, size=50)
    if IS_CONTROL:
        shutil.move(cluster.dir / "data", cluster.root / "old-data")
    for node_id in range(5):
        stop_node(cluster, "memory", node_id)

    inspect_code, _, inspect_errors = cluster.run("inspect", "--json")
    if inspect_code != (1 if IS_CONTROL else 0) or not (IS_CONTROL or "warning" in inspect_errors):
        fail_test(f"expected inspect to warn or fail; got {inspect_code} and {inspect_errors!r}")
    if (verify_code := cluster.run("verify")[0]) != 1:
        fail_test(f"expected exit code 1 from verify; got {verify_code}")
    exit_code, _, errors = cluster.run("backup", "--output", cluster.root / "backup")
    cause = "no memory node is readable" if IS_CONTROL else "--allow-incomplete"
    finish(
        exit_code == 1 and cause in errors and not list(cluster.root.glob("backup*")),
        f"expected no backup without the {last_slot} acknowledged orders; got exit code "
        f"{exit_code} and {errors!r}",
    )
