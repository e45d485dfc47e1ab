"""With the links between replicas blocked, no order commits, but status, /health and the metrics
report committing.
"""
import time

from cluster_harness import NODES, Cluster
from operator_support import drop_packets, start_nodes_in_groups
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    replicas = [node for node in NODES if node[0] == "replica"]
    # The rule reaches one host after the other. Simultaneous link failures are usually reported.
    for source in [] if IS_CONTROL else replicas:
        drop_packets(cluster, [(source, destination) for destination in replicas])
        time.sleep(1)
    time.sleep(4)
    is_acknowledged = cluster.submit(timeout=15)[0] == 0
    status = cluster.status()
    healthy_count = sum(cluster.get(*node, "health")[0] == 200 for node in NODES)
    # FencelineNotCommitting fires only if this count is 0.
    committing_count = sum(
        cluster.metrics("memory", index).get("committing") == 1 for index in range(5)
    )
    print(cluster.run("status")[1])
    is_reported = not status["committing"] and healthy_count == 0 and committing_count == 0
    finish(
        is_acknowledged or is_reported,
        "expected an acknowledgment within 15 s, or a report of the outage; got "
        f"acknowledged={is_acknowledged}, status committing={status['committing']} "
        f"tolerable_failures={status['tolerable_failures']}, /health 200 on {healthy_count} of 10 "
        f"nodes, committing=1 on {committing_count} of 5 memory nodes",
    )
