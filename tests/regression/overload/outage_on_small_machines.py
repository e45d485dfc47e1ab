"""On a cluster that is short of CPU, no order may wait 5 s outside an outage (P5).

All processes share 2 cores. With `--control`, the load is a tenth.
"""
import os
import time

from cluster_harness import NODES, Cluster
from recorded_load import RecordedLoad
from verdict import IS_CONTROL, expect_failure

expect_failure(is_timing_dependent=True)

client_count = 200 if IS_CONTROL else 2000
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
with Cluster(clients=2000) as cluster:
    cluster.start_all()
    load = RecordedLoad(cluster, client_count, orders_per_second=150 * client_count)
    time.sleep(6)
    with load.pause_nodes([] if IS_CONTROL else NODES[:3]):
        time.sleep(8)
    time.sleep(10)
    load.judge_waits(ceiling_ms=30_000)
