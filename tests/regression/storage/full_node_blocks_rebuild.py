"""DS3: beside one memory node with a full disk, a node with an empty disk never mirrors the
retained history.

Node 0's disk fills, so its newest checkpoint falls below the history that the others retain. Node 4
then gets an empty disk. Nodes 1 to 3 are healthy and hold all retained history. --control gives
node 0 enough disk space.
"""
import shutil
import time

from cluster_harness import LIGHT, Cluster, get_data_directory, get_memory_states, wait_until
from storage_faults import MIB, SizedDisks, get_memory_metric, stop_node
from verdict import IS_CONTROL, fail_setup, finish

TUNING = {**LIGHT, "checkpoint_interval_bytes": MIB, "segment_bytes": 2 * MIB}
TIMEOUT_SECONDS = 25
ATTEMPT_COUNT = 15

with Cluster(tuning=TUNING, clients=2000) as cluster, SizedDisks(
    cluster, {0: (128 if IS_CONTROL else 16) * MIB}
):
    cluster.start_all()
    code, _, errors = cluster.run("admin", "set-retention", "--max-bytes", "50MB", "--force")
    for attempt in range(24):
        if code != 0 or cluster.submit(count=500, size=8000)[0] != 0:
            fail_setup(f"set-retention or submit failed: {errors}")
        time.sleep(0.3)
    print(
        "memory nodes:",
        get_memory_states(cluster),
        "trim_slot:",
        get_memory_metric(cluster, "trim_slot"),
        "retention_slot:",
        get_memory_metric(cluster, "retention_slot"),
    )

    for attempt in range(
        ATTEMPT_COUNT
    ):  # The outcome depends on the peer that the mirror asks first.
        stop_node(cluster, "memory", 4)
        shutil.rmtree(get_data_directory(cluster, 4))
        cluster.start("memory", 4)
        seconds = wait_until(lambda: get_memory_states(cluster)[4] == "healthy", TIMEOUT_SECONDS)
        metrics = cluster.metrics("memory", 4)
        result = (
            f"{get_memory_states(cluster)[4]} after {seconds or TIMEOUT_SECONDS} s with "
            f"{metrics['history_bytes'] / MIB:.0f} MiB of history, {metrics['repairs_total']:.0f} "
            f"mirrored intervals and {metrics['mirror_failed_requests_total']:.0f} failed requests"
        )
        print("node 4:", result)
        if not seconds:
            break
    finish(
        seconds,
        f"expected: node 4 mirrors 48 MiB from nodes 1 to 3 and becomes healthy; got: {result}",
    )
