"""P1, DS3: a reformatted node and two nodes that have never run form a new, empty cluster."""
import shutil

from cluster_harness import NODES, Cluster, get_data_directory
from stale_disk import check_stale_disk
from verdict import expect_failure

expect_failure()

with Cluster() as cluster:
    formatted_copy = shutil.copytree(get_data_directory(cluster, 2), cluster.root / "formatted")
    for node in [*NODES[:3], *NODES[5:]]:
        cluster.start(*node)
    check_stale_disk(cluster, formatted_copy)
