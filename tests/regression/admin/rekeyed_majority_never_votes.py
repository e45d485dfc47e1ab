"""OP6, P5: re-keying three memory nodes before their restart halts trading until `accept-loss`.

No fault is injected. --one-down keeps memory-4 stopped and re-keys two nodes; --two-down keeps two
stopped and re-keys one. --control restarts each node before the next command.
"""
import sys

from cluster_harness import Cluster, get_memory_states, run_checked
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

down_ids = [3, 4] if "--two-down" in sys.argv else [4] if "--one-down" in sys.argv else []
rekeyed_ids = range(3 - len(down_ids))


def restart_node(cluster: Cluster, node_id: int) -> None:
    cluster.nodes["memory", node_id].terminate()
    cluster.nodes["memory", node_id].wait()
    cluster.start("memory", node_id)


with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    for node_id in down_ids:
        cluster.kill("memory", node_id)
    for node_id in rekeyed_ids:
        print(cluster.run("admin", "replace-memory-node", "--id", node_id, timeout=60))
        if IS_CONTROL:
            restart_node(cluster, node_id)
            cluster.start_all()
    for node_id in rekeyed_ids:
        restart_node(cluster, node_id)
    exit_code = cluster.submit(timeout=20)[0]
    states = get_memory_states(cluster)
    if exit_code != 0:
        print("vote-from-disk:", cluster.run("admin", "vote-from-disk"))
        print("submit after vote-from-disk:", cluster.submit(timeout=5)[0])
        if not down_ids:
            print("accept-loss:", run_checked(cluster, "admin", "accept-loss", "--keep-unproven"))
    finish(
        exit_code == 0,
        "expected a refused command, or trading once the re-keyed nodes run; "
        f"got submit exit code {exit_code} after up to 20 s, memory nodes {states}",
    )
