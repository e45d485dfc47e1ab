"""Orders must resume within 5 s of healing, however long the outage was (P5).

32,768 sessions, the documented maximum, send 20,000 orders/s together. Three memory nodes are
paused for 30 s. With `--control` they are paused for 8 s, in which no client uses its 32 move
tokens.
"""
import signal
import time

from cluster_harness import NODES, Cluster
from stress_support import PollerLoad, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

CLIENT_COUNT = 32768
OUTAGE_SECONDS = 8 if IS_CONTROL else 30
PROCESS_COUNT = 4

expect_failure(is_timing_dependent=True)

use_tmpfs()
with Cluster(clients=CLIENT_COUNT) as cluster:
    cluster.start_all()
    load = PollerLoad(cluster, CLIENT_COUNT, CLIENT_COUNT // PROCESS_COUNT, "ls",
                      20000, process_count=PROCESS_COUNT)
    if not load.wait_for_sessions():
        fail_setup(f"the sessions did not open: {load.get_latest()}")
    load.start_orders()
    time.sleep(3)
    for node in NODES[:3]:
        cluster.nodes[node].send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS)
    for node in NODES[:3]:
        cluster.nodes[node].send_signal(signal.SIGCONT)
    heal_time = time.monotonic()
    wait_seconds = load.measure_longest_wait(heal_time, timeout=40)
    finish(
        wait_seconds < 5,
        f"expected no order to wait 5 s after an outage of {OUTAGE_SECONDS} s; "
        f"got {wait_seconds:.1f} s, and term {cluster.status().get('term')}",
        is_within_ceiling=wait_seconds < 35,
    )
