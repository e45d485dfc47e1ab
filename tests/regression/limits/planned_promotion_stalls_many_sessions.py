"""No order may wait 5 s in a planned promotion (U5: P5, SB5).

24,000 sessions send 20,000 orders/s together on shared links. With `--control`, 2,000 do.
"""
import time

from cluster_harness import Cluster
from standby_site import StandbySite
from stress_support import PollerLoad, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

CLIENT_COUNT = 2000 if IS_CONTROL else 24000
PROCESS_COUNT = 4

expect_failure(is_timing_dependent=True)

use_tmpfs()
with Cluster(clients=CLIENT_COUNT) as cluster:
    cluster.start_all()
    standby = StandbySite(cluster, "second")
    standby.start_all()
    load = PollerLoad(cluster, CLIENT_COUNT, CLIENT_COUNT // PROCESS_COUNT, "ls",
                      20_000, process_count=PROCESS_COUNT)
    if not load.wait_for_sessions():
        fail_setup(f"the sessions did not open: {load.get_latest()}")
    load.start_orders()
    time.sleep(4)
    standby.wait_for_mirrors("current")
    start_time = time.monotonic()
    standby.promote()
    print(f"promote took {time.monotonic() - start_time:.1f} s")
    end_time = time.monotonic()
    wait_seconds = load.measure_longest_wait(end_time, timeout=60)
    closed_count = load.get_latest()["closed"]
    finish(
        wait_seconds < 5 and closed_count == 0,
        f"expected no order to wait 5 s after `promote` returned, and no closed client; got "
        f"{wait_seconds:.1f} s and {closed_count} closed clients {load.get_latest()['error']}",
        is_within_ceiling=wait_seconds < 55,
    )
