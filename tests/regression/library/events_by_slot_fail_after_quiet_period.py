"""RD6: `tail --events` and `iterate_events` must resume after their last slot in a quiet log.

Retention removes slot 1 and the idle batches after it, but no later session event. The log is read
from slot 2, and in a second cluster a session first opens and closes before the next checkpoint.
With --control nothing is removed.
"""
import json
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import LIGHT, Cluster
from fenceline import Client, DeliveredOrder, FencelineError, Subscriber
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, finish


def read_events(subscriber: Subscriber) -> list[str] | str:
    try:
        return [
            f"{event.slot} {event.payload.decode()}"
            if isinstance(event, DeliveredOrder)
            else f"client {event.client_id}"
            for event in subscriber.iterate_events()
        ]
    except FencelineError as error:
        return str(error)


def find_failure(has_second_session: bool) -> str | None:
    with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
        cluster.start_all()
        with Client(cluster.dir, 1) as client:
            client.commit(b"first")
            if IS_CONTROL:
                wait_for_checkpoint(cluster)
            else:
                wait_for_removal(cluster)
            if has_second_session:
                with Client(cluster.dir, 2) as other_client:
                    other_client.close_session()
                wait_for_checkpoint(cluster)
            client.commit(b"second")
        _, output, errors = cluster.run("tail", "--events", "--json", "--no-follow", "--from", 2)
        tail_events = [
            f"client {record['client']}"
            if record.get("payload") is None
            else f"{record['slot']} {record['payload']}"
            for record in map(json.loads, output.splitlines())
        ]
        events = read_events(Subscriber(cluster.dir, 2, should_follow=False, timeout=30))
    expected_events = [*["client 2"] * (2 if has_second_session else 0), "2 second"]
    if tail_events == events == expected_events:
        return None
    return f"expected {expected_events}; tail printed {tail_events} {errors}; Python got {events!r}"


with ThreadPoolExecutor() as executor:
    failures = list(filter(None, executor.map(find_failure, (False, True))))
finish(not failures, f"expected the events from slot 2 on; got {failures or 'them'}")
