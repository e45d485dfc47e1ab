"""Orders must resume within 5 s of a restart of the replicas (P5, U6).

32,768 sessions, the documented maximum, send 100,000 orders/s together on shared links. Three
replicas are killed, and started again after 3 s. With `--control`, there are 8,192 sessions.
"""
import time

from cluster_harness import Cluster
from stress_support import PollerLoad, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

CLIENT_COUNT = 8192 if IS_CONTROL else 32768
PROCESS_COUNT = 4
RESTARTED_IDS = range(3)

expect_failure(is_timing_dependent=True)

use_tmpfs()
with Cluster(clients=32768) as cluster:
    cluster.start_all()
    load = PollerLoad(cluster, CLIENT_COUNT, CLIENT_COUNT // PROCESS_COUNT, "ls",
                      100_000, process_count=PROCESS_COUNT)
    if not load.wait_for_sessions():
        fail_setup(f"the sessions did not open: {load.get_latest()}")
    load.start_orders()
    time.sleep(6)
    for replica_id in RESTARTED_IDS:
        cluster.kill("replica", replica_id)
    time.sleep(3)
    for replica_id in RESTARTED_IDS:
        cluster.start("replica", replica_id)
    heal_time = time.monotonic()
    wait_seconds = load.measure_longest_wait(heal_time, timeout=40)
    finish(
        wait_seconds < 5,
        f"expected no order to wait 5 s after the restart; got {wait_seconds:.1f} s",
        is_within_ceiling=wait_seconds < 35,
    )
