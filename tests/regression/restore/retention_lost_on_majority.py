"""OP3, OP10: the retention rule after a restore of 3 of the 5 memory nodes.

The rule must spread from the surviving nodes. With --control, one node is restored.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

MAX_BYTES = 8_000_000
with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", MAX_BYTES, "--force")
    commit_orders(cluster, 3000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    restored_ids = [0] if IS_CONTROL else [0, 1, 2]
    for node_id in restored_ids:
        erase_node(cluster, node_id)
    for node_id in restored_ids:
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, restored_ids)
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.strip())
    if not wait_until(cluster.is_healthy, 30):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    commit_orders(cluster, 40000)
    time.sleep(3)
    metrics = [cluster.metrics("memory", node_id) for node_id in range(5)]
    limits = [int(values["retention_max_bytes"]) for values in metrics]
    history_bytes = [int(values["history_bytes"]) for values in metrics]
    print(
        "status:",
        {
            key: value
            for key, value in cluster.status().items()
            if "retention" in key or key == "first_slot"
        },
    )
    finish(
        limits == [MAX_BYTES] * 5 or "retention" in report,
        f"expected retention_max_bytes {MAX_BYTES} on all nodes, or a notice from accept-loss; "
        f"got {limits} with history_bytes {history_bytes}",
    )
