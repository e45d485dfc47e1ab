"""`status` counts nodes that are cut off from all other nodes in tolerable_failures.

Two memory nodes (or two replicas, with --replicas) are partitioned from the other nodes, but not
from the operator. The script then stops one more node, if `status` says that this is tolerated, and
submits an order.
"""
import sys
import time

from cluster_harness import NODES, Cluster
from operator_support import drop_packets, start_nodes_in_groups, stop_nodes
from verdict import IS_CONTROL, finish

kind, status_key = (
    ("replica", "replicas") if "--replicas" in sys.argv else ("memory", "memory_nodes")
)
with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    isolated_nodes = [] if IS_CONTROL else [(kind, 3), (kind, 4)]
    drop_packets(
        cluster,
        [
            link
            for node in isolated_nodes
            for peer in NODES
            for link in ((node, peer), (peer, node))
        ],
    )
    time.sleep(10)
    print(cluster.run("status")[1])
    tolerable_count = cluster.status()["tolerable_failures"][status_key]
    metric_value = cluster.metrics("replica", 0)[f'tolerable_failures{{role="{kind}"}}']
    if tolerable_count == 0:
        finish(True, "expected and got tolerable_failures 0")
    stop_nodes(cluster, [(kind, 2)])
    is_acknowledged = cluster.submit(timeout=10)[0] == 0
    finish(
        is_acknowledged,
        "expected trading to continue after 1 more failure, because status reported "
        f"{tolerable_count} tolerable {status_key} (metric of replica 0: {metric_value:.0f}); got "
        f"acknowledged={is_acknowledged} within 10 s",
    )
