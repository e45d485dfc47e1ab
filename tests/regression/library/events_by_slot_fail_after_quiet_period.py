"""RD6: `tail --events` and `iterate_events` must resume after their last slot in a quiet log.

Retention removes slot 1 and the idle batches after it, but no later session event. With --control
nothing is removed.
"""
from cluster_harness import LIGHT, Cluster
from fenceline import Client, DeliveredOrder, FencelineError, Subscriber
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()


def read_slots(subscriber: Subscriber) -> list[int] | str:
    try:
        events = subscriber.iterate_events()
        return [event.slot for event in events if isinstance(event, DeliveredOrder)]
    except FencelineError as error:
        return str(error)


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    with Client(cluster.dir, 1) as client:
        client.commit(b"first")
        if IS_CONTROL:
            wait_for_checkpoint(cluster)
        else:
            wait_for_removal(cluster)
        client.commit(b"second")
    _, output, errors = cluster.run("tail", "--events", "--no-follow", "--from", 2)
    slots = read_slots(Subscriber(cluster.dir, 2, should_follow=False, timeout=30))
    finish(
        "second" in output and slots == [2],
        f"expected slot 2 twice; tail printed {output + errors!r}, and Python got {slots!r}",
        is_within_ceiling=all("retention rule" in str(result) for result in (errors, slots))
        and "second" in cluster.run("tail", "--no-follow", "--from", 2)[1],
    )
