"""HM2, cli.md#status: with one missing link, `status` tolerates failures that stop trading.

replica-4 is cut from memory-4. The script then stops as many replicas and memory nodes as `status`
tolerates. --control cuts no link.
"""
import time

from cluster_harness import NODES, Cluster, Node
from operator_support import drop_packets, start_nodes_in_groups, stop_nodes
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    if not IS_CONTROL:
        drop_packets(cluster, [(("replica", 4), ("memory", 4))])
    time.sleep(6)
    print(cluster.run("status")[1])
    tolerance: dict[str, int] = cluster.status()["tolerable_failures"]
    healthy_count = sum(cluster.get(*node, "health")[0] == 200 for node in NODES)
    nodes: list[Node] = [("replica", index) for index in range(tolerance["replicas"])]
    nodes += [("memory", index) for index in range(tolerance["memory_nodes"])]
    stop_nodes(cluster, nodes)
    exit_code = cluster.submit(timeout=20)[0]
    finish(
        exit_code == 0,
        f"expected trading after the stops that status tolerated, {tolerance} (/health was 200 on "
        f"{healthy_count} nodes); got submit exit code {exit_code} after up to 20 s",
    )
