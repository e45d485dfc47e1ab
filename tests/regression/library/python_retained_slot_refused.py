"""RD5, PY1: iterate_orders must start at any retained slot.

A consumer has processed slots 1 to 5, which retention removes while the cluster idles. Slot 6 is
then committed. With --control, no retention rule is set.
"""
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import FencelineError, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}

with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    if cluster.submit(count=5)[0] != 0:
        fail_setup("submit failed")
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-retention", "--max-age", 8, "--force")
    time.sleep(17)
    if cluster.submit(count=1)[0] != 0:
        fail_setup("submit failed")
    try:
        with Subscriber(cluster.dir, from_slot=6, should_follow=False, timeout=10) as subscriber:
            result: object = [order.slot for order in subscriber.iterate_orders()]
    except FencelineError as error:
        result = f"{error.code.name}: {error}"
    exit_code, output, errors = cluster.run("tail", "--no-follow", "--from", 6)
    if exit_code != 0 or not output.startswith("6\t"):
        fail_setup(f"tail exited with {exit_code}: {output!r} {errors}")
    finish(result == [6], f"expected slot 6, which tail prints; got {result}")
