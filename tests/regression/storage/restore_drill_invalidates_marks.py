"""DS3, DS2: a test restore on the production hosts makes every production disk "old" at its next
process restart.

The test cluster has its own directory and ports, and the same runtime_directory. --control gives it
another one.
"""
import re
import shutil

from cluster_harness import NODES, NULL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")

    test_directory = shutil.copytree(
        cluster.dir, cluster.root / "restore-test", ignore=shutil.ignore_patterns("data")
    )
    text = re.sub(
        r"(?m)^(\w*port) = (\d+)$",
        lambda match: f"{match[1]} = {int(match[2]) + 100}",
        (test_directory / "cluster.toml").read_text(),
    )
    (test_directory / "cluster.toml").write_text(
        text.replace(cluster.shm, cluster.shm + "/test") if IS_CONTROL else text
    )
    for node_id in range(5):
        run_checked(
            cluster,
            "restore",
            "--id",
            node_id,
            "--input",
            cluster.root / "backup",
            dir=test_directory,
        )
    test_nodes = [
        cluster.spawn(kind, "--id", node_id, dir=test_directory, stderr=NULL)
        for kind, node_id in NODES
    ]
    if not wait_until(
        lambda: cluster.run("status", "--json", dir=test_directory)[1].count('"waiting"') >= 5, 10
    ):
        finish(
            all(node.poll() for node in test_nodes[:5]),
            "expected: the test nodes start or are refused; got: they do not wait",
        )
    run_checked(cluster, "admin", "accept-loss", dir=test_directory)
    run_checked(cluster, "tail", "--no-follow", dir=test_directory)
    for process in test_nodes:
        process.terminate()
        process.wait()
    shutil.rmtree(test_directory)

    commit_orders(cluster, 1000, size=50)
    if not cluster.is_healthy():
        fail_setup(f"production is not healthy after the test: {cluster.states()}")
    for node in NODES:
        stop_node(cluster, *node)
    for node in NODES:
        cluster.start(*node)
    code = cluster.submit(timeout=15)[0]
    if code != 0:
        print(cluster.log("memory", 0).splitlines()[-3:])
        print("vote-from-disk:", cluster.run("admin", "vote-from-disk")[2][:250])
    finish(
        code == 0,
        f"expected: trading resumes after a clean stop and start; got: submit exited with {code}, "
        f"memory nodes {get_memory_states(cluster)}",
    )
