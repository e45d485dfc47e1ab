"""CM1, OP14: `vote-from-disk` leaves a restarted, abstaining node waiting, and reports a loss of
data.

--control lets the node become healthy before its process restarts.
"""
from cluster_harness import NODES, Cluster, wait_until
from operator_support import drop_packets, get_group_id, start_nodes_in_groups, stop_nodes
from restore_helpers import commit_orders, remove_runtime_directory
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    commit_orders(cluster, 100)
    if not IS_CONTROL:
        stop_nodes(cluster, NODES[5:])
    cluster.kill("memory", 0)
    remove_runtime_directory(cluster, 0)
    cluster.start("memory", 0, group=get_group_id(NODES[0]))
    if not wait_until(lambda: cluster.metrics("memory", 0).get("waiting") == 0, 10):
        fail_setup("memory-0 did not rejoin")
    if IS_CONTROL:
        cluster.start_all()
        stop_nodes(cluster, NODES[5:])
    for node_id in (0, 3, 4):
        cluster.kill("memory", node_id)
    links = [link for peer in NODES[1:3] for link in ((NODES[0], peer), (peer, NODES[0]))]
    drop_packets(cluster, links)
    for node in [NODES[0], *NODES[5:]]:
        cluster.start(*node, group=get_group_id(node))
    if cluster.submit(timeout=2)[0] == 0:
        fail_setup("trading did not wait for vote-from-disk")
    exit_code, _, errors = cluster.run("admin", "vote-from-disk")
    is_trading = cluster.submit(client=1, timeout=8)[0] == 0
    print(errors, cluster.states())
    if not is_trading:
        print("second command:", cluster.run("admin", "vote-from-disk"))
        print("submit:", cluster.submit(client=2)[0])
    finish(
        is_trading and exit_code == 0,
        f"expected: exit code 0 and trading; got: exit code {exit_code}, trading {is_trading}",
    )
