"""An order whose timeout passes under back-pressure must be refused, and never be sent.

Three memory nodes pause while a Client and an AsyncClient have `max_pending_orders` orders. Each
then calls commit with a timeout of 0.5 s, the AsyncClient behind a call without one. With --control
the nodes do not pause, and the orders commit.
"""
import asyncio
import signal
import threading
import time

from cluster_harness import Cluster
from fenceline import AsyncClient, Client, OrderStatus, Subscriber
from verdict import IS_CONTROL, finish

OUTAGE_SECONDS = 6
TIMEOUT_SECONDS = 30 if IS_CONTROL else 0.5
TIMED_ORDER = b"BUY 1 100"


def signal_majority(signal_number: int) -> None:
    for index in range(0 if IS_CONTROL else 3):
        cluster.nodes["memory", index].send_signal(signal_number)


async def commit_timed_orders() -> tuple[list[OrderStatus], bool]:
    """Returns the statuses, and whether each call returned within 2 s."""
    with Client(cluster.dir, 0, max_pending_orders=10) as client:
        async with AsyncClient(cluster.dir, 1, max_pending_orders=10) as async_client:
            signal_majority(signal.SIGSTOP)
            repair = threading.Timer(OUTAGE_SECONDS, signal_majority, [signal.SIGCONT])
            repair.start()
            for _ in range(10):
                client.submit(b"SELL 1 100")
                await async_client.submit(b"SELL 1 100")
            earlier_call = asyncio.create_task(async_client.commit(b"SELL 1 100"))
            await asyncio.sleep(0)
            start_time = time.monotonic()
            outcomes = [await async_client.commit(TIMED_ORDER, TIMEOUT_SECONDS)]
            middle_time = time.monotonic()
            outcomes.append(client.commit(TIMED_ORDER, TIMEOUT_SECONDS))
            duration = max(middle_time - start_time, time.monotonic() - middle_time)
            await earlier_call
            await async_client.flush()
            client.flush()
            repair.cancel()
    return [outcome.status for outcome in outcomes], duration < 2 or IS_CONTROL


with Cluster() as cluster:
    cluster.start_all()
    statuses, is_timely = asyncio.run(commit_timed_orders())
    with Subscriber(cluster.dir, 1, should_follow=False) as subscriber:
        payloads = [order.payload for order in subscriber.iterate_orders()]
    actual = (statuses, is_timely, len(payloads), payloads.count(TIMED_ORDER))
    expected = (
        ([OrderStatus.COMMITTED] * 2, True, 23, 2)
        if IS_CONTROL
        else ([OrderStatus.REFUSED] * 2, True, 21, 0)
    )
    finish(
        actual == expected,
        f"expected the statuses, timeliness, order count and timed orders {expected}, got {actual}",
    )
