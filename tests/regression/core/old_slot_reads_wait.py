"""No read may wait 5 s (P5), also if its slot has left the replicas' caches.

After 4,500,000 orders of 100 bytes, ten clients read 40 random slots a second in total, for 10 s.
There is no fault and no other load. With --control they read 2 a second.
"""
import asyncio
import random
import time

from cluster_harness import Cluster
from fenceline import AsyncClient
from verdict import IS_CONTROL, expect_failure, finish

READS_PER_SECOND, READ_SECONDS, READER_COUNT = 2 if IS_CONTROL else 40, 10, 10

expect_failure(is_timing_dependent=True)


async def measure_longest_read(cluster: Cluster) -> float:
    readers = [AsyncClient(cluster.dir, index, is_read_only=True) for index in range(READER_COUNT)]
    last_slot = await readers[0].read_latest_slot()
    generator = random.Random(1)

    async def measure_read(index: int) -> float:
        await asyncio.sleep(index / READS_PER_SECOND)
        start_time = time.monotonic()
        await readers[index % READER_COUNT].read_slot(generator.randint(1, last_slot))
        return time.monotonic() - start_time

    reads = map(measure_read, range(READS_PER_SECOND * READ_SECONDS))
    waits: list[float] = await asyncio.gather(*reads)
    return max(waits)


with Cluster(clients=500) as cluster:
    cluster.start_all()
    cluster.bench(45, rate=100_000, clients=500, size=100).wait_for_report()
    wait_seconds = asyncio.run(measure_longest_read(cluster))
    finish(
        wait_seconds < 5,
        f"expected no read to wait 5 s, got {wait_seconds:.1f} s",
        is_within_ceiling=wait_seconds < 35,
    )
