"""CO1: the read of a slot that was just acknowledged must not wait 5 s.

Other clients read 20 random old slots a second. A new client starts four reads of old slots,
commits an order and reads its slot. With --control, it first opens its read window with 40 recent
reads.
"""
import asyncio
import random
import time

from cluster_harness import Cluster
from fenceline import AsyncClient
from verdict import IS_CONTROL, finish


async def read_old_slots(readers: list[AsyncClient], last_slot: int) -> None:
    generator = random.Random(1)

    async def read_slot() -> None:
        await generator.choice(readers).read_slot(generator.randrange(1, last_slot))

    async with asyncio.TaskGroup() as group:
        while True:
            group.create_task(read_slot())
            await asyncio.sleep(0.05)


async def measure_recent_read(cluster: Cluster) -> float:
    async with AsyncClient(cluster.dir, 1000) as trader:
        last_slot = await trader.read_latest_slot()
        readers = [AsyncClient(cluster.dir, index, is_read_only=True) for index in range(100)]
        load = asyncio.create_task(read_old_slots(readers, last_slot))
        await asyncio.sleep(5)
        for _ in range(40 if IS_CONTROL else 0):
            await trader.read_slot(last_slot)
        old_reads = asyncio.gather(*(trader.read_slot(last_slot * n // 6) for n in range(1, 5)))
        await asyncio.sleep(0.05)
        outcome = await trader.commit(b"BUY 1 100")
        start_time = time.monotonic()
        await trader.read_slot(outcome.slot)
        seconds = time.monotonic() - start_time
        await old_reads
        print(f"{last_slot} slots; the old reads took {time.monotonic() - start_time:.1f} s")
        load.cancel()
        return seconds


with Cluster(clients=1001) as cluster:
    cluster.start_all()
    cluster.bench(30, rate=100_000, clients=1000).wait_for_report()
    read_seconds = asyncio.run(measure_recent_read(cluster))
    finish(read_seconds < 5, f"expected the newest slot within 5 s, got {read_seconds:.3f} s")
