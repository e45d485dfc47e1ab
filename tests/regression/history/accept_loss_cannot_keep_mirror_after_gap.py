"""D3, BK4: `accept-loss` cannot keep a mirror's history that starts after the restored backup.

Retention removes the slots after the backup from the nodes and the mirror. All disks are then lost.
The mirror has the only copy of the newest orders. --control sets no retention rule.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    cluster.start("mirror", 0)
    commit_orders(cluster, 100)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 8000)
    run_checked(cluster, "tail", "--source", "mirrors", "--from", last_slot, "--to", last_slot)
    if not IS_CONTROL and not wait_until(
        lambda: cluster.metrics("mirror", 0)["retention_slot"] > 2000, 20
    ):
        fail_setup("the mirror removed no history")
    for node_id in range(5):
        erase_node(cluster, node_id)
    # A mirror's cache in RAM can still hold the removed batches.
    cluster.nodes["mirror", 0].terminate()
    cluster.nodes["mirror", 0].wait()
    cluster.start("mirror", 0)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    code, output, errors = cluster.run("admin", "accept-loss", "--keep-unproven", timeout=60)
    print(errors)
    kept_slot = parse_loss_report(output)[1] if code == 0 else None
    finish(
        kept_slot == last_slot,
        f"expected {last_slot} kept slots; got exit code {code} and {kept_slot} kept slots",
    )
