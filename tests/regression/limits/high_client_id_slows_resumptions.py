"""Quiet clients must resume within 5 s of a crash, whatever identifiers are registered (P5, CL3).

6,000 clients trade for 60 s, and 500 others commit about two orders each. The replicas restart one
by one. The process of the 500 is then killed, and started again with `should_resume`.
One further client is registered, and never connects: 32767, or with `--control` 6500.
"""
import time

from cluster_harness import Cluster, run_checked
from stress_support import PollerLoad, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

BUSY_COUNT, QUIET_COUNT = 6000, 500

expect_failure(is_timing_dependent=True)

use_tmpfs()
with Cluster(clients=BUSY_COUNT + QUIET_COUNT) as cluster:
    cluster.start_all()
    unused_id = BUSY_COUNT + QUIET_COUNT if IS_CONTROL else 32767
    run_checked(cluster, "admin", "add-client", "--client", unused_id)

    def start_quiet_clients() -> PollerLoad:
        return PollerLoad(cluster, QUIET_COUNT, QUIET_COUNT, "sr", 17,
                          process_count=1, first_id=BUSY_COUNT)

    busy = PollerLoad(cluster, BUSY_COUNT, BUSY_COUNT // 2, "s", 150_000)
    quiet = start_quiet_clients()
    if not (busy.wait_for_sessions() and quiet.wait_for_sessions()):
        fail_setup(f"the sessions did not open: {busy.get_latest()} {quiet.get_latest()}")
    busy.start_orders()
    time.sleep(1)
    quiet.start_orders()
    time.sleep(60)
    for process in busy.processes + quiet.processes:
        process.kill()
    for replica_id in range(5):
        cluster.nodes["replica", replica_id].terminate()
        cluster.nodes["replica", replica_id].wait()
        cluster.start_all()
    quiet = start_quiet_clients()
    wait_seconds = quiet.wait_for_sessions(timeout=40)
    print("ready in each second:", [row["ready"] for row in quiet.rows[0]],
          "replays:", cluster.count_replays())
    finish(
        wait_seconds and wait_seconds < 5,
        f"expected {QUIET_COUNT} resumed sessions within 5 s; got {quiet.get_latest()['ready']} "
        f"after {wait_seconds or 40} s",
        is_within_ceiling=wait_seconds is not None,
    )
