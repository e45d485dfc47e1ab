"""DS3, DS4, DS6: a full node that starts with one damaged record never rejoins or takes a rule.

memory-4 fills its disk and is stopped. One bit of its untrimmed log flips. After its start, the
operator sets a retention rule that needs a quarter of the disk. --control flips no bit.
"""

from cluster_harness import SMALL, Cluster, get_data_directory, get_memory_states, wait_until
from restore_helpers import commit_orders, start_memory_nodes
from storage_faults import MIB, SizedDisks, flip_bit, stop_node
from verdict import IS_CONTROL, fail_setup, finish


def damage_last_record(cluster: Cluster, node_id: int) -> None:
    for path in sorted(get_data_directory(cluster, node_id).glob("*.seg"), reverse=True):
        if written_size := len(path.read_bytes().rstrip(b"\0")):
            flip_bit(path, written_size - 1)
            return


with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, {4: 40 * MIB}):
    cluster.start_all()
    commit_orders(cluster, 5000, size=8000)
    if not wait_until(lambda: get_memory_states(cluster)[4] == "disk_full", 10):
        fail_setup(f"the disk of memory-4 is not full: {cluster.states()}")
    stop_node(cluster, "memory", 4)
    if not IS_CONTROL:
        damage_last_record(cluster, 4)
    start_memory_nodes(cluster, [4])
    print(cluster.run("admin", "set-retention", "--max-bytes", "10MB", "--force"))
    wait_until(cluster.is_healthy, 30)
    state = get_memory_states(cluster)[4]
    max_bytes = int(cluster.metrics("memory", 4)["retention_max_bytes"])
    finish(
        state == "healthy",
        f"expected memory-4 healthy with max_bytes 10000000; got {state} with {max_bytes}",
    )
