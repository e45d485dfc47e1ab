"""PY3: under back-pressure, async orders keep the order of the calls, and cancelling a task
withdraws no order.

Task 1 calls commit_all with BATCH_SIZE orders. Task 2 then commits one order. Task 3 calls commit
and is cancelled. With --control, BATCH_SIZE is below max_pending_orders (65,536), so there is no
back-pressure.
"""
import asyncio

from cluster_harness import Cluster
from fenceline import AsyncClient, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

BATCH_SIZE = 60000 if IS_CONTROL else 70000


async def run_tasks(cluster: Cluster) -> None:
    async with AsyncClient(cluster.dir, 0) as client:
        batch_task = asyncio.create_task(client.commit_all([b"BUY 1 100"] * BATCH_SIZE))
        later_task = asyncio.create_task(client.commit(b"CANCEL ALL"))
        cancelled_task = asyncio.create_task(client.commit(b"SELL 1 100"))
        # All three calls have begun after one iteration of the event loop.
        await asyncio.sleep(0)
        cancelled_task.cancel()
        await asyncio.gather(batch_task, later_task)
        if not await client.flush(30):
            fail_setup("the orders were not acknowledged within 30 s")


with Cluster() as cluster:
    cluster.start_all()
    asyncio.run(run_tasks(cluster))
    with Subscriber(cluster.dir, should_follow=False, timeout=20) as subscriber:
        payloads = [order.payload for order in subscriber.iterate_orders()]
    overtaken_count = payloads[payloads.index(b"CANCEL ALL"):].count(b"BUY 1 100")
    is_withdrawn = b"SELL 1 100" not in payloads
    finish(
        overtaken_count == 0 and not is_withdrawn,
        "expected no order of the earlier call after the later call's, and the cancelled task's "
        f"order delivered; got {overtaken_count} orders after it, and the cancelled task's order "
        f"{'withdrawn' if is_withdrawn else 'delivered'}",
    )
