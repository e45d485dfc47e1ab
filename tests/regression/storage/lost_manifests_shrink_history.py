"""DS3, OP3, P1: under a size rule, a node that lost both manifests reports `healthy` with only the
newest interval.

At most two nodes are faulty at once, and the cluster is healthy between the steps. Node 4, and then
nodes 2 and 3, get one flipped bit in each manifest copy; nodes 0 and 1 get empty disks. --control
empties every data directory instead.
"""
import shutil
import time
from collections.abc import Iterable

from cluster_harness import SMALL, Cluster, get_data_directory, wait_until
from storage_faults import flip_bit, get_memory_metric, read_stream, stop_node
from verdict import IS_CONTROL, fail_setup, finish

RETENTION_BYTES = 30_000_000
ORDER_COUNT = 12_000
# The newest 8 MB of orders, which the rule keeps with a wide margin.
FIRST_SLOT = ORDER_COUNT - 1999
MAX_ATTEMPT_COUNT = 20


def rebuild_nodes(cluster: Cluster, node_ids: Iterable[int], should_empty_disk: bool) -> list[int]:
    """Returns the last removed slot of each node, once the cluster is healthy again."""
    for node_id in node_ids:
        stop_node(cluster, "memory", node_id)
        directory = get_data_directory(cluster, node_id)
        if should_empty_disk:
            shutil.rmtree(directory)
        for path in directory.glob("manifest.*"):
            flip_bit(path, offset=40)
    cluster.start_all()
    time.sleep(2)
    if not wait_until(cluster.is_healthy, 30):
        fail_setup(f"the cluster did not stay healthy: {cluster.states()}")
    removed_slots = get_memory_metric(cluster, "retention_slot")
    print(f"nodes {node_ids} are healthy; retention_slot: {removed_slots}")
    return removed_slots


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    code, _, errors = cluster.run(
        "admin", "set-retention", "--max-bytes", RETENTION_BYTES, "--force"
    )
    if code != 0 or cluster.submit(count=ORDER_COUNT, size=4000, timeout=30)[0] != 0:
        fail_setup(f"set-retention or submit failed: {errors}")
    # A node that happens to install two checkpoints while it rejoins mirrors the history after all.
    for attempt in range(MAX_ATTEMPT_COUNT):
        if rebuild_nodes(cluster, (4,), IS_CONTROL)[4] >= FIRST_SLOT:
            break
    rebuild_nodes(cluster, (2, 3), IS_CONTROL)
    rebuild_nodes(cluster, (0, 1), True)
    code, stream, errors = read_stream(cluster, FIRST_SLOT)
    finish(
        code == 0 and len(stream) == 2000,
        f"expected: slots {FIRST_SLOT} to {ORDER_COUNT}, which the rule keeps, are "
        f"readable; got: {len(stream)} orders, exit code {code} {errors}",
    )
