"""CM8, OP2: `status` counts links to an unusable memory node toward the tolerable replica failures.

memory-4 has a full disk, and two followers each lack the link to one other memory node. `status`
reports that 2 replicas can fail; stopping replicas 3 and 4 halts trading. --control gives memory-4
a sufficient disk.
"""
import time

from cluster_harness import SMALL, Cluster, get_memory_states
from operator_support import drop_packets, start_nodes_in_groups
from restore_helpers import commit_orders
from storage_faults import MIB, SizedDisks, stop_node
from verdict import IS_CONTROL, fail_setup, finish

DISK_BYTES = (64 if IS_CONTROL else 16) * MIB

with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, {4: DISK_BYTES}):
    start_nodes_in_groups(cluster)
    commit_orders(cluster, 2500, size=8000)
    if not IS_CONTROL and get_memory_states(cluster)[4] != "disk_full":
        fail_setup(f"the disk of memory-4 is not full: {cluster.states()}")
    if cluster.run("admin", "transfer-leadership", "--to", 0)[0] != 0:
        fail_setup("replica-0 does not lead")
    drop_packets(cluster, [(("replica", 1), ("memory", 1)), (("replica", 2), ("memory", 2))])
    time.sleep(6)
    tolerance = cluster.status()["tolerable_failures"]
    for replica_id in (4, 3)[: tolerance["replicas"]]:
        stop_node(cluster, "replica", replica_id)
    submit_code, _, errors = cluster.submit(timeout=15)
    print(cluster.states(), errors)
    finish(
        submit_code == 0,
        f"expected submit exit code 0 after the replica failures of {tolerance}; got {submit_code}",
    )
