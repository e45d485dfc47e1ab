"""CO12: with max_byzantine_replicas = 0, one replica's wrong clock must not set the log's time.

Replica 0 runs alone with a clock that is 1 hour ahead, and correctly states the memory nodes' time.
After 20 s it pauses; replica 1 starts, commits an order and crashes; replica 0 resumes.
With --control replica 1 also runs for the first 6 s, so replica 0 gets its clock over a link.
"""
import signal
import time

from cluster_harness import CrashOnlyCluster, get_program_path
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

UPTIME_SECONDS = 20
CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": "3600",
}


def measure_timestamp_lead(cluster: CrashOnlyCluster) -> float:
    exit_code, _, errors = cluster.submit()
    acknowledgment_time = time.time()
    if exit_code != 0:
        fail_setup(f"submit exited with {exit_code}: {errors}")
    record = [record for record in read_log_records(cluster) if "payload" in record][-1]
    return round(int(record["timestamp_ns"]) / 1e9 - acknowledgment_time, 1)


with CrashOnlyCluster() as cluster:
    cluster.start_all()
    for index in range(5):
        cluster.kill("replica", index)
    cluster.start("replica", 0, env=CLOCK_ENVIRONMENT)
    if IS_CONTROL:
        cluster.start("replica", 1)
        time.sleep(6)
        cluster.kill("replica", 1)
    time.sleep(UPTIME_SECONDS)
    initial_lead = measure_timestamp_lead(cluster)
    if initial_lead > 2.5:
        fail_setup(f"the timestamp is already {initial_lead} s ahead")
    cluster.nodes["replica", 0].send_signal(signal.SIGSTOP)
    cluster.start("replica", 1)
    time.sleep(2)
    measure_timestamp_lead(cluster)
    cluster.kill("replica", 1)
    cluster.nodes["replica", 0].send_signal(signal.SIGCONT)
    time.sleep(4)
    lead = measure_timestamp_lead(cluster)
    finish(
        lead <= 2.5,
        f"expected a timestamp at most 2 s ahead; got {initial_lead} s before and {lead} s after",
    )
