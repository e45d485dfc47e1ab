"""CL14, CL1, PY1: on_outcome of a blocking Client may call submit, and an order whose submit raised
is not delivered.

The client keeps WINDOW_SIZE orders in flight: each outcome submits one more order. With --control,
the main loop submits these orders instead of the callback.
"""
from cluster_harness import Cluster
from fenceline import Client, ErrorCode, FencelineError, OrderOutcome, OrderStatus, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

WINDOW_SIZE, ORDER_COUNT = 500, 5000
reported_numbers, failed_payloads = [], set()
attempt_count = exception_count = 0


def submit_next_order() -> None:
    global attempt_count
    if attempt_count < ORDER_COUNT:
        attempt_count += 1
        payload = b"BUY 1 %d" % attempt_count
        failed_payloads.add(payload)
        client.submit(payload)
        failed_payloads.remove(payload)


def handle_outcome(outcome: OrderOutcome) -> None:
    if outcome.status is not OrderStatus.COMMITTED:
        fail_setup(f"order {outcome.order_number} is {outcome.status.name}: {outcome.reason}")
    reported_numbers.append(outcome.order_number)
    if not IS_CONTROL:
        submit_next_order()


with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0, on_outcome=handle_outcome) as client:
        is_window_open = False
        while True:
            try:
                if not is_window_open:
                    is_window_open = True
                    client.commit_all([b"SELL 1 100"] * WINDOW_SIZE)
                while IS_CONTROL and attempt_count < min(ORDER_COUNT, len(reported_numbers)):
                    submit_next_order()
                if client.flush(20) and (not IS_CONTROL or attempt_count == ORDER_COUNT):
                    break
            except RecursionError:
                exception_count += 1
            except FencelineError as error:
                if error.code is ErrorCode.INVALID_ARGUMENT:
                    finish(
                        True,
                        "expected a result or a refusal of the nested call; got a refusal: "
                        f"{error}",
                    )
                raise
    with Subscriber(cluster.dir, should_follow=False, timeout=20) as subscriber:
        orders = list(subscriber.iterate_orders())
    delivered_failure_count = sum(order.payload in failed_payloads for order in orders)
    missing_count = len({order.order_number for order in orders} - set(reported_numbers))
    finish(
        exception_count == delivered_failure_count == missing_count == 0,
        f"expected no exception for {ORDER_COUNT} submissions; got {exception_count} "
        f"RecursionErrors, {delivered_failure_count} delivered orders whose submit raised, and "
        f"{missing_count} orders without an outcome",
    )
