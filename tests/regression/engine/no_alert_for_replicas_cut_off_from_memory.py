"""MO1: two replicas lose three memory nodes. `status` tolerates no further replica failure, but
fenceline_tolerable_failures stays 2 and no alert fires. One more crash then stops trading.

With --control the two replicas are killed instead.
"""
from cluster_harness import Cluster, wait_until
from operator_support import drop_packets, start_nodes_in_groups
from prometheus_support import list_active_site_jobs, list_alerts, start_prometheus
from verdict import IS_CONTROL, fail_setup, finish


def list_cluster_alerts() -> list[str]:
    return [name for name in list_alerts() if not name.startswith("FencelineDiskFilling")]


with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    if not cluster.set_leader(0):
        fail_setup("replica-0 does not lead")
    start_prometheus(cluster, list_active_site_jobs(cluster))
    if IS_CONTROL:
        for index in (3, 4):
            cluster.kill("replica", index)
    else:
        drop_packets(cluster, [(("replica", source), ("memory", destination))
                               for source in (3, 4) for destination in range(3)])
    load = cluster.bench(seconds=45, rate=100, clients=4)
    wait_until(list_cluster_alerts, 45)
    alerts, status = list_cluster_alerts(), cluster.status()
    gauges = [
        cluster.metrics("replica", index).get('tolerable_failures{role="replica"}')
        for index in range(5)
    ]
    health_codes = [cluster.get("replica", index, "health")[0] for index in range(5)]
    if not status["committing"]:
        fail_setup(f"the cluster is not committing: {status}")
    cluster.kill("replica", 2)
    has_survived = cluster.submit(client=8, timeout=10)[0] == 0
    finish(
        alerts or has_survived,
        f"expected an alert within 45 s, or trading after one more crash; got alerts={alerts},"
        f" status={status['tolerable_failures']}, gauges={gauges}, /health={health_codes},"
        f" trading={has_survived}",
    )
