"""OP14, CM1: beside a voting node that still mirrors, `vote-from-disk` resumes trading, but exits 1
and says that the node cannot vote.

--control lets the node finish mirroring.
"""
import time

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, wait_until
from operator_support import get_group_id, start_nodes_in_groups
from restore_helpers import commit_orders, erase_node, remove_runtime_directory
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    start_nodes_in_groups(cluster)
    commit_orders(cluster, 10000, size=8000)
    if not IS_CONTROL:
        limit_peer_bandwidth(cluster, 2000)
    erase_node(cluster, 2)
    cluster.start("memory", 2, group=get_group_id(NODES[2]))
    metric_name = "healthy" if IS_CONTROL else "voting"
    if not wait_until(lambda: cluster.metrics("memory", 2).get(metric_name), 20):
        fail_setup(f"memory-2 did not rejoin: {cluster.states()}")
    time.sleep(2)
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    commit_orders(cluster, 10, size=20)
    cluster.kill("memory", 0)
    remove_runtime_directory(cluster, 0)
    cluster.start("memory", 0, group=get_group_id(NODES[0]))
    if cluster.submit(timeout=2)[0] == 0:
        fail_setup("trading did not wait for vote-from-disk")
    print(get_memory_states(cluster))
    exit_code, _, errors = cluster.run("admin", "vote-from-disk")
    print(errors)
    is_trading = cluster.submit(client=1)[0] == 0
    print("second command:", cluster.run("admin", "vote-from-disk")[0], get_memory_states(cluster))
    finish(
        exit_code == 0 and is_trading,
        f"expected: exit code 0 and trading; got: exit code {exit_code}, trading {is_trading}",
    )
