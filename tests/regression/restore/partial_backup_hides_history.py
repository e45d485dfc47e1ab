"""OP11, RD5: after 3 nodes are restored from a `backup --from`, the history that 2 survivors hold
is not mirrored.

No retention rule is set. With --control the 3 nodes start empty.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    read_stream,
    start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 10000)
    wait_for_stored_slot(cluster, (3, 4), last_slot)
    run_checked(cluster, "backup", "--from", 8000, "--output", cluster.root / "backup")
    for node_id in range(3):
        erase_node(cluster, node_id)
    for node_id in range(0 if IS_CONTROL else 3):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(3))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.strip())
    if not wait_until(cluster.is_healthy, 20):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    time.sleep(5)
    print(
        "states:",
        cluster.states(),
        "first_slot:",
        cluster.status()["first_slot"],
        "verify: exit",
        cluster.run("verify")[0],
    )
    slot_counts = [len(read_stream(cluster)[1]) for _ in range(10)]
    print("slots read by 10 subscribers from slot 1:", slot_counts)

    # Two failures are tolerated while all nodes are healthy.
    for node_id in (3, 4):
        erase_node(cluster, node_id)
    code, orders, errors = read_stream(cluster)
    print(f"tail --from 1 after the loss of 2 more disks: exit {code} {errors}")
    finish(
        len(orders) == last_slot,
        f"expected the {last_slot} kept slots to survive the loss of 2 of 5 healthy nodes; got "
        f"{len(orders)} slots",
    )
