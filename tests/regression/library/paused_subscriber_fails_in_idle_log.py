"""RD6: a consumer of orders continues if retention removes only batches without a slot.

Three subscribers pause after slot 1, while a session closes and retention removes that close. Those
of orders must get slot 2, and the one of events an error. With --control, nothing is removed.
"""
import signal
from collections.abc import Iterator

from cluster_harness import LIGHT, PIPE, Cluster, read_line, run_checked
from fenceline import Client, DeliveredOrder, ErrorCode, FencelineError, Subscriber
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, finish


def read_next_slot(events: Iterator[object]) -> int | ErrorCode:
    try:
        return next(event.slot for event in events if isinstance(event, DeliveredOrder))
    except FencelineError as error:
        return error.code


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    tail = cluster.spawn("tail", stdout=PIPE)
    orders = Subscriber(cluster.dir, timeout=30).iterate_orders()
    events = Subscriber(cluster.dir, timeout=30).iterate_events()
    with Client(cluster.dir, 1) as client:
        client.commit(b"first")
        read_next_slot(orders)
        read_next_slot(events)
        read_line(tail)
        tail.send_signal(signal.SIGSTOP)
        wait_for_checkpoint(cluster)
        client.close_session()
    if not IS_CONTROL:
        wait_for_removal(cluster)
    run_checked(cluster, "submit", "--client", 2, input="second\n")
    tail.send_signal(signal.SIGCONT)
    result = ["second" in read_line(tail), read_next_slot(orders), read_next_slot(events)]
    expected = [True, 2, 2 if IS_CONTROL else ErrorCode.OUT_OF_RETENTION]
    finish(result == expected, f"expected {expected}, got {result}")
