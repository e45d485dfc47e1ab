"""The orders of a blocking client must take the order of its `submit` calls, also if on_outcome
submits (P6, CL14).

The main loop and on_outcome both take the next order from one queue. `--control` submits only from
the main loop.
"""
import time
from collections import deque

from cluster_harness import Cluster
from fenceline import Client, OrderOutcome, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 60
expected_payloads = [
    b"%s %d" % (b"CANCEL" if index % 2 else b"NEW", index // 2) for index in range(ORDER_COUNT)
]
queue = deque(expected_payloads)


def submit_next_order(_outcome: OrderOutcome | None = None) -> None:
    if queue:
        client.submit(queue.popleft())


with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0, on_outcome=None if IS_CONTROL else submit_next_order) as client:
        for _ in range(ORDER_COUNT if IS_CONTROL else 10):
            submit_next_order()
            time.sleep(0.05)
        if not client.flush(30):
            fail_setup("flush timed out")
    with Subscriber(cluster.dir, should_follow=False) as subscriber:
        payloads = [order.payload for order in subscriber.iterate_orders()]
    finish(
        payloads == expected_payloads,
        f"expected the calls 0 to {ORDER_COUNT - 1} in order in the log, got "
        f"{[expected_payloads.index(payload) for payload in payloads[:24]]}",
    )
