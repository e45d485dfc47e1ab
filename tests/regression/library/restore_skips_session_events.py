"""RD6, RD10: a subscriber that continues across a restore must get every later session event.

A Python consumer reads slot 1 with `iterate_orders`, which sets can_omit_leading_session_events,
and continues with `iterate_events`. While it does not poll, the session closes, a checkpoint
follows, and the cluster is restored from a backup that holds all of that. With --control there is
no restore.
"""
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import Client, DeliveredOrder, Subscriber
from site_restore import restore_cluster
from verdict import IS_CONTROL, finish


def read_events(subscriber: Subscriber) -> list[str]:
    """Returns the session events before the next slot."""
    events = []
    for event in subscriber.iterate_events():
        if isinstance(event, DeliveredOrder):
            break
        events.append(f"{'closed' if event.cause else 'opened'} {event.client_id}")
    return events


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    with Client(cluster.dir, 1) as client, Subscriber(cluster.dir, timeout=20) as subscriber:
        client.commit(b"BUY 1 100")
        next(subscriber.iterate_orders())
        time.sleep(3)
        client.close_session()
        time.sleep(8)  # Idle batches fill a checkpoint interval.
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        if not IS_CONTROL:
            restore_cluster(cluster, cluster.root / "backup")
        run_checked(cluster, "submit", "--client", 2, input="SELL 1 100\n")
        events = read_events(subscriber)
    with Subscriber(cluster.dir, from_slot=2, timeout=20) as subscriber:
        expected_events = read_events(subscriber)
    finish(events == expected_events, f"expected {expected_events} before slot 2; got {events}")
