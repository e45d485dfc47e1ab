"""No read may wait 5 s (P5), also if its slot has left the replicas' caches.

After 4,500,000 orders of 100 bytes, ten clients read 40 random slots a second in total, for 10 s.
Then all clients read their own slots at that rate, for 3 s; only that part is expected to fail.
There is no fault and no other load. With --control they read 2 a second.
"""
import asyncio
import itertools
import random
import time
from collections.abc import Iterable

from cluster_harness import BIN, PIPE, Cluster
from fenceline import AsyncClient
from verdict import IS_CONTROL, expect_failure, fail_test, finish

READS_PER_SECOND, CLIENT_COUNT = 2 if IS_CONTROL else 40, 500
# A slot, and the client that reads it.
Read = tuple[int, int]

expect_failure(is_timing_dependent=True)


def sample_own_reads(cluster: Cluster) -> list[Read]:
    command = [BIN / "fenceline", "export", "--cluster", cluster.dir, "--format", "csv"]
    lines: Iterable[str] = cluster.popen(command, stdout=PIPE).stdout or []
    rows = (line.split(",") for line in itertools.islice(lines, 1, None, 997))
    return [(int(row[0]), int(row[3])) for row in rows]


async def measure_longest_read(cluster: Cluster, reads: list[Read]) -> float:
    readers = {
        client_id: AsyncClient(cluster.dir, client_id, is_read_only=True, should_share_links=True)
        for client_id in {client_id for _, client_id in reads}
    }
    await asyncio.gather(*(reader.read_latest_slot() for reader in readers.values()))

    async def measure_read(index: int) -> float:
        slot, client_id = reads[index]
        await asyncio.sleep(index / READS_PER_SECOND)
        start_time = time.monotonic()
        await readers[client_id].read_slot(slot)
        return time.monotonic() - start_time

    waits: list[float] = await asyncio.gather(*map(measure_read, range(len(reads))))
    return max(waits)


with Cluster(clients=CLIENT_COUNT) as cluster:
    cluster.start_all()
    cluster.bench(45, rate=100_000, clients=CLIENT_COUNT, size=100).wait_for_report()
    generator, last_slot = random.Random(1), cluster.status()["last_slot"]
    random_reads = [
        (generator.randint(1, last_slot), index % 10) for index in range(READS_PER_SECOND * 10)
    ]
    if (wait_seconds := asyncio.run(measure_longest_read(cluster, random_reads))) >= 5:
        fail_test(f"expected no read of a random slot to wait 5 s, got {wait_seconds:.1f} s")
    own_reads = generator.sample(sample_own_reads(cluster), READS_PER_SECOND * 3)
    own_wait_seconds = asyncio.run(measure_longest_read(cluster, own_reads))
    finish(
        own_wait_seconds < 5,
        f"expected no read to wait 5 s, got {own_wait_seconds:.1f} s for own slots and "
        f"{wait_seconds:.1f} s for random ones",
        is_within_ceiling=own_wait_seconds < 35,
    )
