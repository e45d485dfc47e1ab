"""One replica is down and two lie. Trading stops, and no critical rule of packaging/alerts.yml is
true.
"""
import time

from cluster_harness import BIN, NULL, PIPE, Cluster
from verdict import IS_CONTROL, finish


def list_true_critical_rules(cluster: Cluster) -> list[str]:
    """Evaluates the critical rules of packaging/alerts.yml that concern replicas."""
    replica_metrics = [
        metrics for index in range(5) if (metrics := cluster.metrics("replica", index))
    ]
    rules = []
    if not any(cluster.metrics("memory", index).get("committing") == 1 for index in range(5)):
        rules.append("FencelineNotCommitting")
    zero_count = sum(
        metrics.get('tolerable_failures{role="replica"}') == 0 for metrics in replica_metrics
    )
    if 2 * zero_count >= len(replica_metrics):
        rules.append("FencelineNoFailureTolerance")
    if any(
        name.startswith("lies_detected_total") and value > 0
        for metrics in replica_metrics
        for name, value in metrics.items()
    ):
        rules.append("FencelineLieDetected")
    return rules


with Cluster() as cluster:
    cluster.start_all()
    for index in (3, 4):
        cluster.kill("replica", index)
        cluster.nodes["replica", index] = cluster.popen(
            [
                BIN / "fenceline-faulty",
                "--cluster",
                cluster.dir,
                "--id",
                index,
                "--behavior",
                "honest" if IS_CONTROL else "false_ack",
            ],
            stdin=PIPE,
            stdout=NULL,
            stderr=NULL,
        )
    time.sleep(2)
    cluster.kill("replica", 2)
    is_acknowledged = cluster.submit(timeout=20)[0] == 0
    true_rules = list_true_critical_rules(cluster)
    status = cluster.status()
    finish(
        is_acknowledged or bool(true_rules),
        "expected an acknowledgment within 20 s, or a critical alert; got "
        f"acknowledged={is_acknowledged}, true critical rules {true_rules}, status "
        f"committing={status['committing']} tolerable_failures={status['tolerable_failures']}",
    )
