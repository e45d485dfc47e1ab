"""CO12: with max_byzantine_replicas = 0, one memory node's slow clock must not stop the log's time.

The cluster has 3 hosts, each with a replica and a memory node. All nodes stop. Host 0 returns with
a correct clock. Of host 1, only the memory node returns, with a clock that is 1 hour behind.
With --control that clock is correct.
"""
import time

from cluster_harness import Cluster, get_program_path
from gateway_support import read_log_records
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure(is_timing_dependent=True)

CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": "-3600",
}
NODES = [(kind, index) for kind in ("memory", "replica") for index in range(3)]


def measure_timestamp_lag(cluster: Cluster) -> float:
    start_time = time.time()
    exit_code, _, errors = cluster.submit(timeout=20)
    if exit_code != 0:
        fail_setup(f"submit exited with {exit_code}: {errors}")
    record = [record for record in read_log_records(cluster) if "payload" in record][-1]
    return round(start_time - int(record["timestamp_ns"]) / 1e9, 1)


with Cluster("--replicas=3", "--memory-nodes=3", "--max-byzantine-replicas=0") as cluster:
    for node in NODES:
        cluster.start(*node)
    measure_timestamp_lag(cluster)
    for node in NODES:
        cluster.kill(*node)
    cluster.start("memory", 0)
    cluster.start("memory", 1, env={} if IS_CONTROL else CLOCK_ENVIRONMENT)
    cluster.start("replica", 0)
    lags = []
    for _ in range(3):
        time.sleep(7)
        lags.append(measure_timestamp_lag(cluster))
    finish(max(lags) <= 6, f"expected timestamps at most about 5 s behind; got {lags} s")
