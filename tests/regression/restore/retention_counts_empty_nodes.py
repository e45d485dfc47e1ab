"""DS6: before `accept-loss`, empty nodes complete the majority of `set-retention`, although the
survivors are in a later generation. The command frees the survivors' disks.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import finish


def erase_majority(cluster: Cluster) -> None:
    for node in NODES[5:]:
        cluster.kill(*node)
    for node_id in range(3):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, range(3))


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 100)
    erase_majority(cluster)
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    cluster.start_all()
    commit_orders(cluster, 10000)
    erase_majority(cluster)
    code, _, errors = cluster.run("admin", "set-retention", "--max-bytes", "2MB", "--force")
    finish(
        code == 0 and wait_until(lambda: cluster.metrics("memory", 4).get("retention_slot"), 10),
        f"expected exit code 0 and removed history; got {code} and {errors!r}",
    )
