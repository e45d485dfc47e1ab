"""OP5: `replace-memory-node` must not lock out the only node that holds the whole history.

The disks of memory-0 to memory-2 are replaced in turn and mirror slowly, and memory-3 then fails.
With --control memory-3 keeps running.
"""
import subprocess

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked, wait_until
from operator_support import get_group_id, start_nodes_in_groups
from restore_helpers import commit_orders, erase_node, read_stream, require_refusal
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    start_nodes_in_groups(cluster)
    commit_orders(cluster, 5000, size=8000)
    limit_peer_bandwidth(cluster, 1000)
    for node_id in range(3):
        erase_node(cluster, node_id)
        cluster.start("memory", node_id, group=get_group_id(NODES[node_id]))
        if not wait_until(lambda: get_memory_states(cluster)[node_id] == "mirroring", 20):
            fail_setup(f"memory-{node_id} did not rejoin: {cluster.states()}")
        last_slot = commit_orders(cluster, 200, size=8000)
    if get_memory_states(cluster)[:3] != ["mirroring"] * 3:
        fail_setup(f"expected 3 mirroring nodes; got {cluster.states()}")
    arguments = ("admin", "replace-memory-node", "--id", 4, "--host", "127.0.0.2")
    if not IS_CONTROL:
        erase_node(cluster, 3)
        require_refusal(cluster.run(*arguments), "whole history")
    subprocess.run(["nft", "delete", "table", "inet", "bandwidth"], check=True)
    if not IS_CONTROL and not wait_until(lambda: "healthy" in get_memory_states(cluster)[:3], 30):
        fail_setup(f"no node finished mirroring: {cluster.states()}")
    run_checked(cluster, *arguments)
    erase_node(cluster, 4)
    order_count = len(read_stream(cluster, timeout=30)[1])
    finish(order_count == last_slot, f"expected {last_slot} orders; got {order_count}")
