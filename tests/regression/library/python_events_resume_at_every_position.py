"""RD6, RD10: at every position, a consumer continues after a restore exactly if it is shared.

The backup holds a session with one slot and an empty session. Another empty session is abandoned.
One consumer has taken each number of events, and one has only iterated orders to the end.
"""
import asyncio
import time
from collections.abc import AsyncIterator

from cluster_harness import Cluster, run_checked
from fenceline import AsyncSubscriber, DeliveredOrder, FencelineError, SessionEvent
from site_restore import restore_cluster
from verdict import finish

SHARED_EVENT_COUNT = 5
EVENT_COUNT = 7


async def read_to_slot_2(iterator: AsyncIterator[DeliveredOrder | SessionEvent]) -> list[object]:
    """Returns the events, followed by the name of any error."""
    results: list[object] = []
    try:
        async for event in iterator:
            results.append(event)
            if isinstance(event, DeliveredOrder) and event.slot == 2:
                break
    except FencelineError as error:
        results.append(error.code.name)
    return results


async def list_mismatches(cluster: Cluster) -> list[str]:
    subscribers = [AsyncSubscriber(cluster.dir, timeout=120) for _ in range(EVENT_COUNT)]
    iterators = {}
    for taken_count, subscriber in enumerate(subscribers, start=1):
        iterators[taken_count] = subscriber.iterate_events()
        for _ in range(taken_count):
            await anext(iterators[taken_count])
    orders = AsyncSubscriber(cluster.dir, timeout=120).iterate_orders()
    await anext(orders)
    order_task = asyncio.create_task(read_to_slot_2(orders))
    await asyncio.sleep(1)
    await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
    await asyncio.to_thread(run_checked, cluster, "submit", "--client", 1, input="later\n")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and not all(map(AsyncSubscriber.get_generation, subscribers)):
        await asyncio.sleep(0.1)
    events = await read_to_slot_2(AsyncSubscriber(cluster.dir, timeout=120).iterate_events())
    mismatches = []
    for taken_count, iterator in iterators.items():
        is_shared = taken_count <= SHARED_EVENT_COUNT
        results = await read_to_slot_2(iterator)
        if results != (events[taken_count:] if is_shared else ["HISTORY_CHANGED"]):
            mismatches.append(f"{results} after {taken_count} events")
    if (results := await order_task) != events[-1:]:
        mismatches.append(f"{results} from iterate_orders")
    return mismatches


with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="shared\n")
    run_checked(cluster, "submit", "--client", 1, input="")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    run_checked(cluster, "submit", "--client", 1, input="")
    mismatches = asyncio.run(list_mismatches(cluster))
    finish(not mismatches, f"expected the kept history at each shared position; got {mismatches}")
