"""A memory node that the leader cannot reach answers /health with 200, although its log does not
advance.
"""
import time

from cluster_harness import Cluster
from operator_support import drop_packets, start_nodes_in_groups
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    if not IS_CONTROL:
        drop_packets(cluster, [(("replica", cluster.status()["leader"]), ("memory", 4))])
    time.sleep(4)
    first_write_count = cluster.metrics("memory", 4)["stored_writes_total"]
    submit_exit_code = cluster.submit(count=100)[0]
    time.sleep(6)
    health_code, health_text = cluster.get("memory", 4, "health")
    new_write_count = cluster.metrics("memory", 4)["stored_writes_total"] - first_write_count
    finish(
        new_write_count > 0 or health_code != 200,
        f"expected /health 200 only if the log advanced within 2 s; got {health_code} "
        f"{health_text.strip()!r} with {new_write_count:.0f} log writes in 6 s (submit exit code "
        f"{submit_exit_code}, status tolerable_failures {cluster.status()['tolerable_failures']})",
    )
