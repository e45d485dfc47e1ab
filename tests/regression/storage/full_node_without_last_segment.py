"""DS3, DS4, DS6: a full node that starts without its last segment must take a rule and rejoin.

memory-4 fills its disk and is stopped. Its last used segment is renamed, which frees no space.
After its start, the operator sets a retention rule that needs a quarter of the disk. --control
keeps the segment.
"""
from cluster_harness import SMALL, Cluster, get_data_directory, get_memory_states, wait_until
from restore_helpers import commit_orders, start_memory_nodes
from storage_faults import MIB, SizedDisks, stop_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, {4: 40 * MIB}):
    cluster.start_all()
    commit_orders(cluster, 5000, size=8000)
    if not wait_until(lambda: get_memory_states(cluster)[4] == "disk_full", 30):
        fail_setup(f"the disk of memory-4 is not full: {cluster.states()}")
    stop_node(cluster, "memory", 4)
    if not IS_CONTROL:
        paths = get_data_directory(cluster, 4).glob("*.seg")
        last_path = max(path for path in paths if path.read_bytes().rstrip(b"\0"))
        last_path.rename(last_path.with_name("lost+found"))
    start_memory_nodes(cluster, [4])
    print(cluster.run("admin", "set-retention", "--max-bytes", "10MB", "--force"))
    wait_until(cluster.is_healthy, 20)
    states = get_memory_states(cluster)
    finish(
        states[4] == "healthy",
        f"expected memory-4 healthy; got {states}",
        is_within_ceiling=states == ["healthy"] * 4 + ["disk_full"] and cluster.submit()[0] == 0,
    )
