"""D2, BK4: `accept-loss` abandons the orders that only a paused mirror holds, with a warning.

All disks are lost and restored from an earlier backup. The mirror is paused while `accept-loss`
runs, and then discards the later orders. --control does not pause it.
"""
import signal

from cluster_harness import Cluster, run_checked
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    cluster.start("mirror", 0)
    commit_orders(cluster, 100)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 500)
    run_checked(cluster, "tail", "--source", "mirrors", "--to", last_slot)
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    if not IS_CONTROL:
        cluster.nodes["mirror", 0].send_signal(signal.SIGSTOP)
    code, output, errors = cluster.run("admin", "accept-loss", "--keep-unproven", timeout=60)
    print(errors)
    cluster.nodes["mirror", 0].send_signal(signal.SIGCONT)
    if code != 0:
        output = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    kept_slot = parse_loss_report(output)[1]
    finish(
        kept_slot == last_slot,
        f"expected {last_slot} kept slots, at once or after a refusal; got exit code {code} and "
        f"{kept_slot} kept slots",
    )
