"""OP11, CM1: in generation 0, `accept-loss` must report old history that no node holds. Otherwise
the nodes mirror for ever, and a consumer gets no error that names the lost range.

--control loses the same history in a later generation.
"""
import subprocess
import time

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked, wait_until
from operator_support import get_group_id, start_nodes_in_groups
from restore_helpers import commit_orders, erase_node
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, fail_test, finish


def replace_disks(cluster: Cluster, node_ids: list[int]) -> None:
    for node_id in node_ids:
        erase_node(cluster, node_id)
    for node_id in node_ids:
        cluster.start("memory", node_id, group=get_group_id(NODES[node_id]))
    wait_until(lambda: "down" not in get_memory_states(cluster), 10)


def wait_for_votes(cluster: Cluster) -> None:
    if not wait_until(lambda: set(get_memory_states(cluster)) <= {"healthy", "mirroring"}, 20):
        fail_setup(f"the nodes did not rejoin: {cluster.states()}")
    commit_orders(cluster, 200, size=8000)


with Cluster(tuning=SMALL) as cluster:
    start_nodes_in_groups(cluster)
    commit_orders(cluster, 10000, size=8000)
    limit_peer_bandwidth(cluster, 1000)
    if IS_CONTROL:
        replace_disks(cluster, [0, 1, 2])
        run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
        wait_for_votes(cluster)
    else:
        for node_id in range(3):
            replace_disks(cluster, [node_id])
            wait_for_votes(cluster)
    print(get_memory_states(cluster))
    replace_disks(cluster, [3, 4])
    subprocess.run(["nft", "delete", "table", "inet", "bandwidth"], check=True)
    wait_for_votes(cluster)
    time.sleep(3)
    report = run_checked(cluster, "admin", "accept-loss")
    print(report)
    is_healthy = wait_until(lambda: get_memory_states(cluster) == ["healthy"] * 5, 15)
    if not is_healthy or "lacks slots 1 to" not in report:
        fail_test(f"expected a lost range and healthy nodes; got {cluster.states()}")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    exit_code, _, errors = cluster.run("tail", "--from", 1, "--no-follow", "--timeout", 5)
    finish(
        exit_code == 1 and "later slot" in errors,
        f"expected tail to report the lost slots; got exit code {exit_code} and {errors!r}",
    )
