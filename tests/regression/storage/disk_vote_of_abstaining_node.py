"""CM1, OP14: `admin vote-from-disk` exits 0 although the rebooted node still abstains, and trading
stays stopped.

While no replica runs, memory-2 rejoins with an empty disk. Then it reboots, and memory-3 and
memory-4 fail. --control keeps the disk of memory-2, so the vote works.
"""
from cluster_harness import NODES, Cluster, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import cut_power
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 100, size=20)
    cut_power(cluster, NODES[5:])
    if not IS_CONTROL:
        erase_node(cluster, 2)
        start_memory_nodes(cluster, [2])
        if not wait_until(lambda: cluster.metrics("memory", 2).get("waiting") == 0, 20):
            fail_setup(f"memory-2 did not rejoin: {cluster.states()}")
    cut_power(cluster, NODES[2:5])
    start_memory_nodes(cluster, [2])
    for node in NODES[5:]:
        cluster.start(*node)
    code, _, errors = cluster.run("admin", "vote-from-disk")
    is_trading = cluster.submit(timeout=20 if IS_CONTROL else 5)[0] == 0
    finish(
        code == 0 if is_trading else code == 1 and "memory-2" in errors,
        f"expected exit code 0 only if trading resumes; got exit code {code} and {errors!r}, "
        f"trading {'resumed' if is_trading else 'stopped'}",
    )
