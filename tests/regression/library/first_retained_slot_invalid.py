"""RD9, RD5: get_first_retained_slot must name a valid start, and a retained slot 1 must be
readable.

The cluster idles before its first order, and retention removes only those idle intervals. A C++
subscriber with on_session_event then starts at slot 1, and after each kOutOfRetention at
get_first_retained_slot. With --control, no retention rule is set.
"""
import subprocess
import time

from cluster_harness import LIGHT, Cluster, get_program_path, run_checked
from fenceline import FencelineError, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

# The default interval of 32 MiB takes about 20 idle minutes.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}

with Cluster(tuning=TUNING) as cluster:
    program = get_program_path("find_retained_start")
    cluster.start_all()
    time.sleep(20)
    if cluster.submit(count=3)[0] != 0:
        fail_setup("submit failed")
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-retention", "--max-age", 15, "--force")
    time.sleep(3)
    result = subprocess.run([program, cluster.dir], capture_output=True, text=True)
    try:
        with Subscriber(cluster.dir, should_follow=False, timeout=10) as subscriber:
            print("Python iterate_orders:", [order.slot for order in subscriber.iterate_orders()])
    except FencelineError as error:
        print("Python iterate_orders:", error.code.name, error)
    exit_code, output, errors = cluster.run("tail", "--no-follow")
    if result.returncode not in (0, 1) or exit_code != 0 or len(output.splitlines()) != 3:
        fail_setup(
            f"the subscriber exited with {result.returncode}; tail printed {output!r} {errors}"
        )
    finish(
        result.returncode == 0,
        f"expected a valid start, since tail prints slots 1 to 3; got {result.stdout}",
    )
