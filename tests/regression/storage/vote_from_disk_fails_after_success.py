"""OP14, CM1: beside a node with an empty disk, `vote-from-disk` resumes trading but exits 1.

--control leaves that node down.
"""
from cluster_harness import Cluster
from restore_helpers import erase_node, remove_runtime_directory, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    cluster.kill("memory", 4)
    erase_node(cluster, 3)
    cluster.kill("memory", 2)
    remove_runtime_directory(cluster, 2)
    start_memory_nodes(cluster, [2] if IS_CONTROL else [2, 3])
    if cluster.submit(timeout=2)[0] == 0:
        fail_setup("trading did not wait for vote-from-disk")
    exit_code, _, errors = cluster.run("admin", "vote-from-disk")
    print(errors)
    is_trading = cluster.submit(client=1)[0] == 0
    finish(
        exit_code == 0 and is_trading,
        f"expected: exit code 0 and trading; got: exit code {exit_code}, trading {is_trading}",
    )
