"""The note on an exception from commit_all must count every submitted order (python.md#blocking,
CL1).

A signal interrupts commit_all, and the application resubmits the payloads beyond the note's count.
`--control` raises the exception from on_outcome instead.
"""
import collections
import re
import signal
import time

from cluster_harness import Cluster
from fenceline import Client, OrderOutcome, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 30_000


def raise_interrupt(outcome: OrderOutcome) -> None:
    if outcome.order_number == 1:
        raise KeyboardInterrupt


with Cluster(clients=50) as cluster:
    cluster.start_all()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    payloads = [b"BUY %d" % index for index in range(ORDER_COUNT)]
    note_count = 0
    for client_id in range(50):
        with Client(
            cluster.dir, client_id, on_outcome=raise_interrupt if IS_CONTROL else None
        ) as client:
            try:
                if not IS_CONTROL:
                    signal.setitimer(signal.ITIMER_REAL, 0.004 + 0.0002 * client_id)
                client.commit_all(payloads)
                time.sleep(5)  # A late signal arrives here, without a note.
            except KeyboardInterrupt as error:
                if match := re.search(
                    r"(\d+) of \d+ payloads were submitted",
                    " ".join(getattr(error, "__notes__", [])),
                ):
                    note_count += 1
                    client.commit_all(payloads[int(match[1]):])
            client.flush()
    if note_count == 0:
        fail_setup("no exception had a note")
    with Subscriber(cluster.dir, should_follow=False) as subscriber:
        counts = collections.Counter(
            (order.client_id, order.payload) for order in subscriber.iterate_orders()
        )
    duplicates = [order for order, count in counts.items() if count > 1]
    finish(
        not duplicates,
        f"expected no duplicate after {note_count} interrupts with a note, got {len(duplicates)}: "
        f"{duplicates[:3]}",
    )
