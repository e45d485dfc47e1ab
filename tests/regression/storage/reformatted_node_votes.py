"""P1, DS3: a reformatted node and two nodes that have never run form a new, empty cluster."""
import shutil

from cluster_harness import NODES, Cluster, get_data_directory
from stale_disk import check_stale_disk
from storage_faults import cut_power

with Cluster() as cluster:
    formatted_copy = shutil.copytree(get_data_directory(cluster, 2), cluster.root / "formatted")
    cluster.start_all()
    # A first start needs nodes 3 and 4, so they return to the state before it.
    cut_power(cluster, NODES[3:5])
    for node_id in (3, 4):
        shutil.rmtree(get_data_directory(cluster, node_id))
        shutil.copytree(formatted_copy, get_data_directory(cluster, node_id))
    check_stale_disk(cluster, formatted_copy)
