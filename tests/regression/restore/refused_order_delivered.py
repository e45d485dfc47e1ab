"""CL3: `accept-loss` delivers an order whose final outcome was REFUSED.

An order reaches only memory-0 and memory-1 before an outage. The other three nodes resume without
it, and the client gets REFUSED. A backup from the outage holds the order as its preserved tail.
Then all disks are lost and restored. With --control the backup is taken after the refusal.
"""
from cluster_harness import Cluster, run_checked
from refused_order import check_refused_order
from restore_helpers import erase_node, start_memory_nodes
from verdict import IS_CONTROL


def back_up_during_outage(cluster: Cluster) -> None:
    if not IS_CONTROL:
        run_checked(cluster, "backup", "--output", cluster.root / "backup", "--allow-incomplete")


def restore_all_nodes(cluster: Cluster) -> None:
    if IS_CONTROL:
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))


check_refused_order(back_up_during_outage, restore_all_nodes)
