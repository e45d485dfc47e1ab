"""OP11: after a power cut, `accept-loss` starts a generation although an intact majority votes and
no retained batch is lost. It takes the batches that retention removed while two nodes were down
for lost ones, for as long as those nodes mirror.

Nodes 0 and 1 do not return from the power cut. --control sets no retention rule.
"""
import time

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked, wait_until
from operator_support import get_group_id, start_nodes_in_groups
from restore_helpers import commit_orders, remove_runtime_directory
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    start_nodes_in_groups(cluster)
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "30MB", "--force")
    commit_orders(cluster, 500, size=8000)
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    print("last acknowledged slot:", commit_orders(cluster, 8000, size=8000))
    for node in NODES:
        cluster.kill(*node)
    for node_id in range(5):
        remove_runtime_directory(cluster, node_id)
    limit_peer_bandwidth(cluster, 1000)
    for node_id in (2, 3, 4):
        cluster.start("memory", node_id, group=get_group_id(NODES[node_id]))
    wait_until(lambda: all(cluster.metrics("memory", node_id) for node_id in (2, 3, 4)), 20)
    run_checked(cluster, "admin", "vote-from-disk")

    def are_nodes_voting() -> bool:
        return all(cluster.metrics("memory", node_id).get("waiting") == 0 for node_id in (2, 3, 4))

    if not wait_until(are_nodes_voting, 20):
        fail_setup(f"the nodes do not vote: {cluster.states()}")
    time.sleep(8)
    print(get_memory_states(cluster))
    print(run_checked(cluster, "admin", "accept-loss"))
    print(run_checked(cluster, "admin", "accept-loss", "--absent-disks-are-erased", timeout=60))
    generation = int(cluster.metrics("memory", 2)["history_generation"])
    finish(generation == 0, f"expected: generation 0; got: generation {generation}")
