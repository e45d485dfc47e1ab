"""OP10, OP11: nodes that are restored one at a time, beside peers whose disks have failed, discard
the backup's orders.

All five data directories are lost while the processes keep running. The backup holds every
acknowledged order. --control stops all five nodes before the first restore.
"""
import shutil
import time

from cluster_harness import Cluster, get_data_directory, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders, parse_loss_report, read_stream, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 5000, size=50)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    # Any checkpoint after the backup has the same effect.
    run_checked(cluster, "admin", "transfer-leadership")
    for node_id in range(5):
        shutil.rmtree(get_data_directory(cluster, node_id))
    if not wait_until(lambda: get_memory_states(cluster) == ["disk_failed"] * 5, 10):
        fail_setup(f"the nodes did not report their disks: {cluster.states()}")
    if IS_CONTROL:
        for node_id in range(5):
            cluster.kill("memory", node_id)
    for node_id in range(5):
        cluster.kill("memory", node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
        start_memory_nodes(cluster, [node_id])
        time.sleep(1)
    print("states before accept-loss:", get_memory_states(cluster))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report, end="")
    wait_until(cluster.is_healthy, 8)
    code, orders, errors = read_stream(cluster, generation=parse_loss_report(report)[0])
    print(
        "states:", cluster.states(), "| tail:", code, errors, "| verify:", cluster.run("verify")[0]
    )
    finish(
        len(orders) == last_slot,
        f"expected: tail prints the backup's {last_slot} orders; got: {len(orders)}",
    )
