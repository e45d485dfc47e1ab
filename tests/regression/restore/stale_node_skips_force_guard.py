"""OP4, DS8: a node restored from an old backup has no gaps, so `set-retention` takes it for a
node with the whole history, and removes most of the history without --force.

--control leaves the two complete nodes running.
"""
import time

from cluster_harness import (
    NODES, SMALL, Cluster, get_memory_states, get_program_path, run_checked, wait_until,
)
from operator_support import get_group_id, stop_nodes
from restore_helpers import commit_orders, erase_node, require_refusal
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, finish


def start_node(cluster: Cluster, node: tuple[str, int]) -> None:
    cluster.start(*node, group=get_group_id(node))


with Cluster(tuning=SMALL) as cluster:
    # The first orders are two hours old. All clocks agree at all times.
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "-7200",
    }
    cluster.start_all()
    commit_orders(cluster, 500, size=8000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    erase_node(cluster, 2)
    commit_orders(cluster, 10000, size=8000)
    running_nodes = [node for node in NODES if node != NODES[2]]
    stop_nodes(cluster, running_nodes)
    cluster.env = {}
    for node in running_nodes:
        start_node(cluster, node)
    commit_orders(cluster, 500, size=8000)
    limit_peer_bandwidth(cluster, 1000)
    for node_id in (0, 1):
        erase_node(cluster, node_id)
        start_node(cluster, NODES[node_id])
        if not wait_until(lambda: cluster.metrics("memory", node_id).get("voting"), 20):
            fail_setup(f"memory-{node_id} did not rejoin: {cluster.states()}")
        last_slot = commit_orders(cluster, 300, size=8000)
    if not IS_CONTROL:
        for node_id in (3, 4):
            cluster.kill("memory", node_id)
    run_checked(cluster, "restore", "--id", 2, "--input", cluster.root / "backup")
    start_node(cluster, NODES[2])
    wait_until(lambda: cluster.metrics("memory", 2), 10)
    time.sleep(2)
    print(get_memory_states(cluster))
    exit_code, output, errors = cluster.run("admin", "set-retention", "--max-age", 3600)
    require_refusal((exit_code, output, errors), "--force")
    if not IS_CONTROL:
        for node_id in (3, 4):
            start_node(cluster, NODES[node_id])
    time.sleep(5)
    removed_count = cluster.status()["first_slot"] - 1
    row_count = len(cluster.run("inspect", "--json")[1].splitlines())
    finish(
        row_count > last_slot // 2,
        f"expected: a rule that removes most of {last_slot} slots needs --force; got: exit code "
        f"{exit_code} without it, {removed_count} slots removed, {row_count} readable",
    )
