"""RD10, PY1: a subscriber that knows of a restore must not yield the slots that it abandoned.

Slots 6 to 10 are abandoned, and 7 to 10 wait in the buffer of an AsyncSubscriber whose consumer is
busy. With --control, the consumer takes them before the restore.
"""
import asyncio

from cluster_harness import Cluster, run_checked
from fenceline import AsyncSubscriber, DeliveredOrder, ErrorCode, FencelineError
from restore_helpers import commit_orders
from site_restore import restore_cluster
from verdict import IS_CONTROL, finish


async def read_after_restore() -> list[object]:
    async with AsyncSubscriber(cluster.dir, timeout=60) as subscriber, asyncio.timeout(300):
        # No public method shows the buffer, or an error that iteration has not reached.
        native = subscriber._get_native()
        while sum(isinstance(event, DeliveredOrder) for event in native.events) < 10:
            await asyncio.sleep(0.05)
        orders = subscriber.iterate_orders()
        for _ in range(10 if IS_CONTROL else 6):
            await anext(orders)
        await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
        while native.error is None:
            await asyncio.sleep(0.05)
        results: list[object] = []
        try:
            async for order in orders:
                results.append(order.slot)
        except FencelineError as error:
            results.append(error.code)
        return results


with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 5)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    commit_orders(cluster, 5)
    actual = asyncio.run(read_after_restore())
    finish(actual == [ErrorCode.HISTORY_CHANGED], f"expected only HISTORY_CHANGED; got {actual}")
