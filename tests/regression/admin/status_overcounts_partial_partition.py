"""CM8: `status` counts a replica that is cut from two of its peers as fully available.

The script then stops as many replicas as `status` tolerates. --control cuts no link.
"""
import time

from cluster_harness import NODES, Cluster
from operator_support import drop_packets, start_nodes_in_groups, stop_nodes
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    if not IS_CONTROL:
        links = [(("replica", 4), ("replica", peer_id)) for peer_id in (2, 3)]
        drop_packets(cluster, links + [(destination, source) for source, destination in links])
    time.sleep(6)
    tolerable_count = cluster.status()["tolerable_failures"]["replicas"]
    healthy_count = sum(cluster.get(*node, "health")[0] == 200 for node in NODES)
    stop_nodes(cluster, [("replica", index) for index in range(tolerable_count)])
    exit_code = cluster.submit(timeout=20)[0]
    finish(
        exit_code == 0,
        f"expected trading after the {tolerable_count} replica stops that status tolerated "
        f"(/health was 200 on {healthy_count} nodes); got submit exit code {exit_code} after up "
        "to 20 s",
    )
