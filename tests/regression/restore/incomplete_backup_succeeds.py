"""OP8, OP9: without an intact majority, `backup` must fail unless it gets --allow-incomplete.

memory-3 and memory-4 miss the last acknowledged orders, and are the only nodes that `backup` can
read. With --control the other nodes still run.
"""
import shutil

from cluster_harness import Cluster, get_data_directory, run_checked
from restore_helpers import commit_orders, require_refusal
from verdict import IS_CONTROL, fail_test, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 100, size=20)
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    commit_orders(cluster, 100, size=20)
    output_directory = cluster.root / "backup"
    if not IS_CONTROL:
        for node_id in range(3):
            cluster.kill("memory", node_id)
            shutil.rmtree(get_data_directory(cluster, node_id))
        for options in ((), ("--offline",)):
            result = cluster.run("backup", "--output", output_directory, *options)
            require_refusal(result, "--allow-incomplete")
        if paths := list(cluster.root.glob("backup*")):
            fail_test(f"expected a refused backup to leave no directory; got {paths}")
    exit_code, _, errors = cluster.run("backup", "--output", output_directory, "--allow-incomplete")
    shutil.rmtree(get_data_directory(cluster, 4))
    run_checked(cluster, "restore", "--id", 4, "--input", output_directory)
    finish(
        exit_code == 0 and ("may be missing" in errors) != IS_CONTROL,
        f"expected a backup that warns only if it is incomplete; got {exit_code} and {errors!r}",
    )
