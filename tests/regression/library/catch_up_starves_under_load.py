"""PY5, RD8: a stream with should_follow=False must end after the orders that were acknowledged
before it began.

A producer commits about 100,000 small orders a second. The consumer handles about 20,000 a second.
With --control, the producer stops when the consumer starts.
"""
import time

from cluster_harness import Cluster, get_script_command, wait_until
from fenceline import Client, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

BACKLOG_ORDER_COUNT, MAX_EXCESS_SECONDS = 100000, 20

with Cluster() as cluster:
    cluster.start_all()
    producer = cluster.popen([*get_script_command("commit_batches"), cluster.dir])
    with Client(cluster.dir, 1, is_read_only=True) as reader:
        if not wait_until(lambda: reader.read_latest_slot() >= BACKLOG_ORDER_COUNT, 30):
            fail_setup(f"the producer did not commit {BACKLOG_ORDER_COUNT} orders within 30 s")
        if IS_CONTROL:
            producer.kill()
        with Subscriber(cluster.dir, should_follow=False, timeout=20) as subscriber:
            expected_slot, last_slot, passed_time, has_ended = None, 0, None, True
            for order in subscriber.iterate_orders():
                expected_slot = expected_slot or reader.read_latest_slot()
                last_slot = order.slot
                if last_slot % 200 == 0:
                    time.sleep(0.01)
                if last_slot == expected_slot:
                    passed_time = time.monotonic()
                if passed_time and time.monotonic() - passed_time > MAX_EXCESS_SECONDS:
                    has_ended = False
                    break
    finish(
        has_ended,
        f"expected the stream to end near slot {expected_slot}; got "
        + (
            f"its end at slot {last_slot}"
            if has_ended
            else f"no end {MAX_EXCESS_SECONDS} s later, at slot {last_slot}"
        ),
    )
