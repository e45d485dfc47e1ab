"""CL3: `accept-loss` delivers a refused order if every disk that recorded the refusal is lost.

With --control, memory-0 and memory-1 learn of the refusal before the other disks are lost.
"""
from cluster_harness import Cluster, wait_until
from refused_order import check_refused_order
from restore_helpers import erase_node, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, fail_setup

expect_failure()


def erase_majority(cluster: Cluster) -> None:
    if IS_CONTROL:
        start_memory_nodes(cluster, (0, 1))
        if not wait_until(
            lambda: cluster.metrics("memory", 0).get("trim_slot") == 2 and cluster.is_healthy(), 20
        ):
            fail_setup(f"memory-0 did not catch up: {cluster.states()}")
    for replica_id in range(5):
        cluster.kill("replica", replica_id)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, range(2 if IS_CONTROL else 0, 5))
    for replica_id in range(5):
        cluster.start("replica", replica_id)


check_refused_order(lambda _: None, erase_majority)
