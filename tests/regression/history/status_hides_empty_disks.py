"""W5, MO2: with three empty disks, `status` shows them as `waiting`, and names no command.

Trading waits for `accept-loss`. --control restarts three intact nodes after a reboot instead, and
leaves the other two down, for which `status` names `vote-from-disk`.
"""
from cluster_harness import Cluster, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    remove_runtime_directory,
    start_memory_nodes,
)
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 10)
    if IS_CONTROL:
        for node_id in range(5):
            cluster.kill("memory", node_id)
            remove_runtime_directory(cluster, node_id)
    else:
        for node_id in (2, 3, 4):
            erase_node(cluster, node_id)
    start_memory_nodes(cluster, (2, 3, 4))
    wait_until(lambda: cluster.status().get("required_command"), 10)
    status, text = cluster.status(), cluster.run("status")[1]
    print(text)
    states = [node["state"] for node in status["memory_nodes"]]
    finish(
        status["required_command"] or "accept-loss" in text,
        f"expected the command that trading waits for; got required_command "
        f"{status['required_command']} and the states {states}",
    )
