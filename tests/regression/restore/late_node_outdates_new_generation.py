"""OP13, CO3: a memory node that missed `accept-loss` makes all its peers mark their disks as old.

Each memory node has been rebooted once. memory-4 is down while three disks are lost and
`accept-loss` runs; then it starts. The bug is a race, so the script tries several clusters.
--control omits the earlier reboots.
"""
import time

from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import cut_power
from verdict import IS_CONTROL, fail_setup, finish

LATE_NODE = ("memory", 4)
MAX_ATTEMPT_COUNT = 12


def wait_for_healthy_nodes(cluster: Cluster, count: int) -> None:
    if not wait_until(lambda: get_memory_states(cluster).count("healthy") == count, 20):
        fail_setup(f"expected {count} healthy memory nodes; got {cluster.states()}")


def start_generation_without_late_node(cluster: Cluster) -> None:
    for node_id in range(0 if IS_CONTROL else 5):
        cut_power(cluster, [("memory", node_id)])
        cluster.start("memory", node_id)
        wait_for_healthy_nodes(cluster, 5)
    commit_orders(cluster, 100)
    cut_power(cluster, [LATE_NODE])
    for node_id in range(3):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, range(3))
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven", "--absent-disks-are-erased")
    wait_for_healthy_nodes(cluster, 4)
    commit_orders(cluster, 100, client=1)


def start_late_node(cluster: Cluster) -> None:
    cluster.start(*LATE_NODE)
    if not wait_until(lambda: "entered history generation" in cluster.log(*LATE_NODE), 20):
        fail_setup(f"memory-4 did not enter the generation: {cluster.states()}")
    time.sleep(1.5)


for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
    with Cluster(tuning=SMALL) as cluster:
        cluster.start_all()
        start_generation_without_late_node(cluster)
        start_late_node(cluster)
        submit_code = cluster.submit(client=2, timeout=8)[0]
        states = get_memory_states(cluster)
        if submit_code != 0:
            print("vote-from-disk:", cluster.run("admin", "vote-from-disk"))
            print("accept-loss:", cluster.run("admin", "accept-loss", "--keep-unproven"))
            break
finish(
    submit_code == 0,
    f"expected submit exit code 0; got {submit_code} in attempt {attempt}, with states {states}",
)
