"""The limit in docs/guides/deployment.md: with max_byzantine_replicas = 0, slow clocks only
cause a lag.

The cluster has 3 hosts, each with a replica and a memory node. All nodes stop. Host 0 returns with
a correct clock. Of host 1, only the memory node returns, with a clock that is 1 hour behind.
Orders must commit, with timestamps that are never ahead and never fall. The lag must end when the
third memory node returns. With --control all clocks are correct, and there must be no lag.
"""
import time

from cluster_harness import Cluster, get_program_path, wait_until
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, fail_test, finish

CLOCK_ERROR_SECONDS = 3600
MAX_NORMAL_LAG_SECONDS = 6
MAX_LEAD_SECONDS = 2.5
CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": str(-CLOCK_ERROR_SECONDS),
}
NODES = [(kind, index) for kind in ("memory", "replica") for index in range(3)]


def measure_timestamp_lag(cluster: Cluster) -> float:
    """Commits an order, and returns by how many seconds its timestamp precedes the submission."""
    start_time = time.time()
    exit_code, _, errors = cluster.submit(timeout=20)
    if exit_code != 0:
        fail_test(f"submit exited with {exit_code}: {errors}")
    end_time = time.time()
    records = [record for record in read_log_records(cluster) if "payload" in record]
    timestamps = [int(record["timestamp_ns"]) / 1e9 for record in records]
    if timestamps != sorted(timestamps) or timestamps[-1] > end_time + MAX_LEAD_SECONDS:
        fail_test(f"expected ascending timestamps up to {end_time}; got {timestamps}")
    return round(start_time - timestamps[-1], 1)


with Cluster("--replicas=3", "--memory-nodes=3", "--max-byzantine-replicas=0") as cluster:
    for node in NODES:
        cluster.start(*node)
    measure_timestamp_lag(cluster)
    for node in NODES:
        cluster.kill(*node)
    cluster.start("memory", 0)
    cluster.start("memory", 1, env={} if IS_CONTROL else CLOCK_ENVIRONMENT)
    cluster.start("replica", 0)
    time.sleep(MAX_NORMAL_LAG_SECONDS + 4)
    lag = measure_timestamp_lag(cluster)
    if not IS_CONTROL and lag <= MAX_NORMAL_LAG_SECONDS:
        fail_setup(f"the slow clock caused a lag of only {lag} s")
    cluster.start("memory", 2)
    recovery_time = wait_until(lambda: measure_timestamp_lag(cluster) <= MAX_NORMAL_LAG_SECONDS, 30)
    max_lag = MAX_NORMAL_LAG_SECONDS if IS_CONTROL else CLOCK_ERROR_SECONDS
    finish(
        lag <= max_lag and recovery_time is not None,
        f"expected a lag of at most {max_lag} s that ends when memory-2 returns; got {lag} s, "
        f"which ended after {recovery_time} s",
    )
