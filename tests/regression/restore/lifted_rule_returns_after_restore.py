"""DS8, OP3: one survivor's lifted retention rule spreads and deletes the restored history.

memory-4 is stopped while the operator lifts the rule. The other disks are then lost and restored
from a complete backup. --three-lost stops memory-3 too, and loses three disks. --control lifts the
rule before the survivors stop.
"""
import sys
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_setup, finish

survivor_ids = [3, 4] if "--three-lost" in sys.argv else [4]
lost_ids = [node_id for node_id in range(5) if node_id not in survivor_ids]

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "5MB", "--force")
    commit_orders(cluster, 1000)
    if IS_CONTROL:
        run_checked(cluster, "admin", "set-retention")
    for node_id in survivor_ids:
        cluster.kill("memory", node_id)
    print(run_checked(cluster, "admin", "set-retention").strip())
    last_slot = commit_orders(cluster, 19000)
    print(run_checked(cluster, "backup", "--output", cluster.root / "backup").strip())
    for node_id in lost_ids:
        erase_node(cluster, node_id)
    for node_id in lost_ids:
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.strip())
    if not wait_until(cluster.is_healthy, 30):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    time.sleep(2)
    status = cluster.status()
    exit_code, orders, errors = read_stream(cluster, generation=parse_loss_report(report)[0])
    print("tail:", exit_code, errors)
    finish(
        len(orders) == last_slot,
        f"expected no rule and {last_slot} orders from slot 1; got {status['retention']}, "
        f"first_slot {status['first_slot']} and {len(orders)} orders",
    )
