"""OP4, DS8: while the nodes with the whole history are down, `set-retention` estimates from
mirroring nodes, and removes most of the history without --force.

--control leaves the two complete nodes running.
"""
import time

from cluster_harness import (
    NODES, SMALL, Cluster, get_memory_states, get_program_path, run_checked, wait_until,
)
from operator_support import get_group_id, start_nodes_in_groups, stop_nodes
from restore_helpers import commit_orders, erase_node, require_refusal
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    # The first orders are two hours old. All clocks agree at all times.
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "-7200",
    }
    cluster.start_all()
    commit_orders(cluster, 10000, size=8000)
    stop_nodes(cluster, NODES)
    cluster.env = {}
    start_nodes_in_groups(cluster)
    last_slot = commit_orders(cluster, 500, size=8000)
    limit_peer_bandwidth(cluster, 1000)
    for node_id in range(3):
        erase_node(cluster, node_id)
    for node_id in range(3):
        cluster.start("memory", node_id, group=get_group_id(NODES[node_id]))
    if not wait_until(lambda: get_memory_states(cluster)[:3] == ["waiting"] * 3, 20):
        fail_setup(f"expected 3 waiting nodes; got {cluster.states()}")
    print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven"))
    time.sleep(2)
    if not IS_CONTROL:
        for node_id in (3, 4):
            cluster.kill("memory", node_id)
    print(get_memory_states(cluster))
    exit_code, output, errors = cluster.run("admin", "set-retention", "--max-age", 3600)
    require_refusal((exit_code, output, errors), "--force")
    if not IS_CONTROL:
        for node_id in (3, 4):
            cluster.start("memory", node_id, group=get_group_id(NODES[node_id]))
    time.sleep(5)
    removed_count = cluster.status()["first_slot"] - 1
    row_count = len(cluster.run("inspect", "--json")[1].splitlines())
    finish(
        row_count > last_slot // 2,
        f"expected: a rule that removes most of {last_slot} slots needs --force; got: exit code "
        f"{exit_code} without it, {removed_count} slots removed, {row_count} readable",
    )
