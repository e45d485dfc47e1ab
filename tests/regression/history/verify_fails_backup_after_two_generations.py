"""AR3: `verify --archive` rejects an intact backup that follows two generations without a replica.

The replicas are down. `accept-loss` runs, the nodes are restored from a backup of that generation,
and it runs again. --control runs it once.
"""
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    wait_for_stored_slot(cluster, range(5), commit_orders(cluster, 3000))
    for replica_id in range(5):
        cluster.kill("replica", replica_id)
    backup = cluster.root / "backup-0"
    run_checked(cluster, "backup", "--output", backup)
    for round_number in range(1, 2 if IS_CONTROL else 3):
        for node_id in range(5):
            erase_node(cluster, node_id)
            run_checked(cluster, "restore", "--id", node_id, "--input", backup)
        start_memory_nodes(cluster, range(5))
        run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
        backup = cluster.root / f"backup-{round_number}"
        run_checked(cluster, "backup", "--output", backup)
    code, output, _ = cluster.run("verify", "--archive", backup)
    finish(code == 0, f"expected exit code 0 for an intact backup; got {code} and {output[-60:]!r}")
