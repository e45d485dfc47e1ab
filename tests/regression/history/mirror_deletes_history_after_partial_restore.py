"""ST6, BK4: a mirror deletes the only copy of the history when partially restored nodes start.

No retention rule is set. All disks are lost, and restored from a `backup --from`. The mirror keeps
running, as the runbook says. --control starts it only after `accept-loss`.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    backup = cluster.root / "backup"
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    cluster.start("mirror", 0)
    last_slot = commit_orders(cluster, 8000)
    run_checked(cluster, "tail", "--source", "mirrors", "--to", last_slot)
    run_checked(cluster, "backup", "--output", backup, "--from", 7000)
    if IS_CONTROL:
        cluster.nodes["mirror", 0].terminate()
        cluster.nodes["mirror", 0].wait()
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, range(5))
    time.sleep(3)
    if not IS_CONTROL:
        print("before accept-loss, the mirror has removed the slots up to", end=" ")
        print(int(cluster.metrics("mirror", 0)["retention_slot"]))
    code, report, errors = cluster.run("admin", "accept-loss", "--keep-unproven")
    print(report + errors)
    if IS_CONTROL:
        cluster.start("mirror", 0)
    if code == 0 and not wait_until(lambda: cluster.get("mirror", 0, "health")[0] == 200, 20):
        fail_setup("the mirror is not current")
    time.sleep(2)
    removed_slot = int(cluster.metrics("mirror", 0)["retention_slot"])
    code, output, errors = cluster.run("tail", "--source", "mirrors", "--no-follow", "--timeout", 5)
    print(errors)
    finish(
        removed_slot == 0,
        f"expected the mirror to keep all {last_slot} orders; got a removal through slot "
        f"{removed_slot}, and {len(output.splitlines())} orders from tail",
    )
