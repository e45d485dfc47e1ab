"""AR4: `restore --to-slot` from a backup loses orders if the slot precedes the backup's generation.

Three disks are lost after slot 1000, and `accept-loss` keeps every slot. A backup is taken later,
and all nodes are restored from it up to slot 1000. --control omits the loss and `accept-loss`.
"""
from cluster_harness import STABLE, Cluster, run_checked
from restore_helpers import (
    commit_orders, erase_node, parse_loss_report, start_memory_nodes, wait_for_stored_slot,
)
from verdict import IS_CONTROL, finish

with Cluster(tuning=STABLE) as cluster:
    cluster.start_all()
    target_slot = commit_orders(cluster, 1000, size=20)
    wait_for_stored_slot(cluster, range(5), commit_orders(cluster, 100, size=20))
    if not IS_CONTROL:
        for node_id in (2, 3, 4):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, (2, 3, 4))
        print(run_checked(cluster, "admin", "accept-loss").splitlines()[0])
    commit_orders(cluster, 100, size=20)
    backup = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup)

    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        arguments = ("--id", node_id, "--input", backup, "--to-slot", target_slot)
        output = run_checked(cluster, "restore", *arguments)
    print(output.splitlines()[0])
    start_memory_nodes(cluster, range(5))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.splitlines()[0])
    kept_slot = parse_loss_report(report)[1]
    finish(kept_slot == target_slot, f"expected {target_slot} kept slots; got {kept_slot}")
