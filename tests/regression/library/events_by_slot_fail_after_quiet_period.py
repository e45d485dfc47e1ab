"""RD6: `tail --events` and `iterate_events` must resume after their last slot in a quiet log.

Retention removes slot 1 and the idle batches after it, but no later session event. A session then
opens and closes before the next checkpoint. With --control nothing is removed.
"""
import json

from cluster_harness import LIGHT, Cluster
from fenceline import Client, DeliveredOrder, FencelineError, Subscriber
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, finish


def read_events(subscriber: Subscriber) -> list[int | str] | str:
    try:
        return [
            event.slot if isinstance(event, DeliveredOrder) else f"client {event.client_id}"
            for event in subscriber.iterate_events()
        ]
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
        with Client(cluster.dir, 2) as other_client:
            other_client.wait_until_ready()
            other_client.close_session()
        wait_for_checkpoint(cluster)
        client.commit(b"second")
    _, output, errors = cluster.run("tail", "--events", "--json", "--no-follow", "--from", 2)
    records = [json.loads(line) for line in output.splitlines()]
    tail_events = [record.get("slot") or f"client {record['client']}" for record in records]
    events = read_events(Subscriber(cluster.dir, 2, should_follow=False, timeout=30))
    expected_events = ["client 2", "client 2", 2]
    finish(
        tail_events == events == expected_events,
        f"expected {expected_events}; tail printed {tail_events} {errors}; Python got {events!r}",
    )
