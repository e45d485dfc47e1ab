"""PY1: iterate_events must yield the session events before `from_slot`, or raise.

Retention has removed the close that follows slot 5. The application creates an iterator with
iterate_orders and never advances it; with --control it creates none.
"""
from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from fenceline import ErrorCode, FencelineError, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}


def read_events(has_unused_iterator: bool) -> object:
    with Subscriber(cluster.dir, from_slot=6, should_follow=False, timeout=60) as subscriber:
        if has_unused_iterator:
            subscriber.iterate_orders()
        try:
            return list(subscriber.iterate_events())
        except FencelineError as error:
            return error.code


with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    if cluster.submit(count=5)[0] != 0:
        fail_setup("submit failed")
    run_checked(cluster, "admin", "set-retention", "--max-age", 2, "--force")
    if not wait_until(lambda: read_events(False) is ErrorCode.OUT_OF_RETENTION, 120):
        fail_setup("retention did not remove the session events")
    result = read_events(has_unused_iterator=not IS_CONTROL)
    finish(result is ErrorCode.OUT_OF_RETENTION, f"expected OUT_OF_RETENTION; got {result!r}")
