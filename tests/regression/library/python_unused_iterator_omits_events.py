"""PY1: iterate_events must yield the session events before `from_slot`, or raise.

Retention has removed the close that follows slot 5. The application creates an iterator with
iterate_orders and never advances it; with --control it creates none.
"""
from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from fenceline import ErrorCode, FencelineError, Subscriber
from verdict import IS_CONTROL, fail_setup, fail_test, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}


def read_events(has_unused_iterator: bool, can_omit_events: bool = False) -> object:
    with Subscriber(
        cluster.dir,
        from_slot=6,
        can_omit_leading_session_events=can_omit_events,
        should_follow=False,
        timeout=60,
    ) as subscriber:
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
    if result is not ErrorCode.OUT_OF_RETENTION:
        fail_test(f"expected OUT_OF_RETENTION; got {result!r}")
    errors = cluster.run("tail", "--events", "--no-follow", "--from", 6, timeout=60)[2]
    if "cannot continue at slot 6" not in errors:
        fail_test(f"expected an error that names slot 6; got {errors!r}")
    run_checked(cluster, "admin", "set-retention", "--max-age", 3600, "--force")
    # A removal that is still in progress can overtake a subscriber.
    is_started = wait_until(lambda: read_events(False, can_omit_events=True) == [], 60) is not None
    finish(is_started, f"expected can_omit_leading_session_events to start a stream: {is_started}")
