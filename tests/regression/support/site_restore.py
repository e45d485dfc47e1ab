"""The restore of a whole cluster from one backup."""
from pathlib import Path

from cluster_harness import Cluster, run_checked
from restore_helpers import erase_node, start_memory_nodes


def restore_cluster(cluster: Cluster, backup_directory: Path | str) -> None:
    """Replaces the data of all memory nodes, and starts a new history generation."""
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", backup_directory)
    start_memory_nodes(cluster, range(5))
    run_checked(cluster, "admin", "accept-loss", timeout=90)
