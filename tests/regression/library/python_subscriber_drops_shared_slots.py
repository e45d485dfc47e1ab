"""RD10: a Python consumer below the last shared slot must continue across a restore.

The backup holds slots 1 to 8, and slots 9 and 10 are abandoned. The consumer has taken slots 1 to
3. --control abandons no slot.
"""
import asyncio

from cluster_harness import Cluster, run_checked
from fenceline import AsyncSubscriber, FencelineError
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish


async def consume_slots(cluster: Cluster) -> tuple[list[int], str]:
    async with AsyncSubscriber(cluster.dir, timeout=10) as subscriber:
        orders = subscriber.iterate_orders()
        slots = [(await anext(orders)).slot for _ in range(3)]
        await asyncio.sleep(1)
        await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
        await asyncio.sleep(5)
        try:
            while len(slots) < 8:
                slots.append((await anext(orders)).slot)
        except FencelineError as error:
            return slots, str(error)
        return slots, ""


with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(8)[0] != 0:
        fail_setup("the shared orders were not acknowledged")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    if not IS_CONTROL and cluster.submit(2)[0] != 0:
        fail_setup("the later orders were not acknowledged")
    slots, error_text = asyncio.run(consume_slots(cluster))
    finish(slots == list(range(1, 9)), f"expected slots 1 to 8; got {slots} and {error_text!r}")
