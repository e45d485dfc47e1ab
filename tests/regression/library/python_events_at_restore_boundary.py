"""RD10: after a session event, a Python consumer gets the next slot only if a restore has kept it.

The backup holds slot 1; slot 2 is abandoned. Each consumer has taken the opening that precedes one
of them. With --control there is no restore.
"""
import asyncio
from collections.abc import AsyncIterator

from cluster_harness import Cluster, run_checked
from fenceline import AsyncSubscriber, DeliveredOrder, FencelineError, SessionEvent
from site_restore import restore_cluster
from verdict import IS_CONTROL, finish


async def read_slots(iterator: AsyncIterator[DeliveredOrder | SessionEvent]) -> list[int | str]:
    """Returns the remaining slots, followed by any error other than a timeout."""
    results: list[int | str] = []
    try:
        async for event in iterator:
            if isinstance(event, DeliveredOrder):
                results.append(event.slot)
    except FencelineError as error:
        if error.code.name != "TIMEOUT":
            results.append(error.code.name)
    return results


async def run_consumers(cluster: Cluster) -> list[list[int | str]]:
    iterators = []
    for client_id in (1, 2):
        for should_follow in (True, False):
            subscriber = AsyncSubscriber(cluster.dir, timeout=10, should_follow=should_follow)
            iterators.append(subscriber.iterate_events())
            while (await anext(iterators[-1])).client_id != client_id:
                pass
    await asyncio.sleep(1)
    if not IS_CONTROL:
        await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
    await asyncio.sleep(5)
    return await asyncio.gather(*map(read_slots, iterators))


with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="shared\n")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    run_checked(cluster, "submit", "--client", 2, input="abandoned\n")
    results = asyncio.run(run_consumers(cluster))
    first_result = [1, 2] if IS_CONTROL else [1]
    second_result = [2 if IS_CONTROL else "HISTORY_CHANGED"]
    expected_results = [first_result, first_result, second_result, second_result]
    finish(results == expected_results, f"expected {expected_results}; got {results}")
