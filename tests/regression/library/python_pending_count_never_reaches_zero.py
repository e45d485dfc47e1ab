"""PY1: a program that waits for `pending_count` to fall, as it could in release 0.4.0, hangs.

With --control the client has no `on_outcome`.
"""
from cluster_harness import Cluster, wait_until
from fenceline import Client, OrderOutcome
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10

with Cluster() as cluster:
    cluster.start_all()
    outcomes: list[OrderOutcome] = []
    with Client(cluster.dir, 1, on_outcome=None if IS_CONTROL else outcomes.append) as client:
        for _ in range(ORDER_COUNT):
            client.submit(b"order")
        if not wait_until(lambda: cluster.status().get("last_slot") == ORDER_COUNT, 10):
            fail_setup("the orders did not commit")
        wait_until(lambda: client.pending_count == 0, 3)
        pending_count = client.pending_count
    finish(
        pending_count == 0,
        f"expected pending_count 0 after all orders committed; got {pending_count} for 3 s",
    )
