"""A confirmed retention rule never reaches a majority of the nodes, after an outage in which one
disk was lost.

The rule is set while memory nodes 3 and 4 are down. Node 0 then loses its disk, and all nodes start
again. With --control node 0 keeps its disk.
"""
import shutil

from cluster_harness import Cluster, run_checked, wait_until
from verdict import IS_CONTROL, finish

MAX_BYTES = 2_000_000_000
with Cluster() as cluster:
    cluster.start_all()
    for index in (3, 4):
        cluster.kill("memory", index)
    print(run_checked(cluster, "admin", "set-retention", "--max-bytes", MAX_BYTES))
    cluster.kill("memory", 0)
    if not IS_CONTROL:
        shutil.rmtree(cluster.dir / "data/memory-0")
    cluster.start_all()

    def list_limits() -> list[int]:
        return [int(cluster.metrics("memory", index)["retention_max_bytes"]) for index in range(5)]

    is_adopted = wait_until(lambda: list_limits() == [MAX_BYTES] * 5, 15)
    finish(
        is_adopted,
        f"expected retention_max_bytes {MAX_BYTES} on all 5 healthy nodes; got {list_limits()}, "
        f"and status shows {cluster.status()['retention']}",
    )
