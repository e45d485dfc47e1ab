"""RD10: a Python consumer of events must continue up to the last shared slot after a restore.

The backup holds slots 1 to 8; slots 9 and 10 are abandoned. The consumer has taken only the opening
that precedes slot 1. With --control it has taken slot 1 too.
"""
import asyncio

from cluster_harness import Cluster, run_checked
from fenceline import AsyncSubscriber, DeliveredOrder, FencelineError
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish


async def consume_slots(cluster: Cluster) -> tuple[list[int], str]:
    async with AsyncSubscriber(cluster.dir, timeout=10) as subscriber:
        iterator, error_text = subscriber.iterate_events(), ""
        events = [await anext(iterator) for _ in range(2 if IS_CONTROL else 1)]
        await asyncio.sleep(1)
        await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
        await asyncio.sleep(5)
        try:
            while len(events) < 9:
                events.append(await anext(iterator))
        except FencelineError as error:
            error_text = str(error)
        return [event.slot for event in events if isinstance(event, DeliveredOrder)], error_text


with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(8)[0] != 0:
        fail_setup("the shared orders were not acknowledged")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    if cluster.submit(2)[0] != 0:
        fail_setup("the later orders were not acknowledged")
    slots, error_text = asyncio.run(consume_slots(cluster))
    finish(slots == list(range(1, 9)), f"expected slots 1 to 8; got {slots} and {error_text!r}")
