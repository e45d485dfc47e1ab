"""P1, DS3: during a site restart, a disk is rolled back to the last state that the reachable peers
saw. It votes as if current.
"""
import shutil

from cluster_harness import Cluster, get_data_directory
from stale_disk import check_stale_disk
from storage_faults import cut_power
from verdict import expect_failure

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    cut_power(cluster, [("memory", 3), ("memory", 4)])
    cluster.kill("memory", 2)
    stale_copy = shutil.copytree(get_data_directory(cluster, 2), cluster.root / "stale-copy")
    cluster.start("memory", 2)
    check_stale_disk(cluster, stale_copy)
