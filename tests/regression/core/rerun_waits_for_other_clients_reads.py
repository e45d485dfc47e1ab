"""P5, and "reads never delay trading": other clients' reads must not delay a rerun.

One client commits 20 numbered orders at random times while others trade. After the load, other
clients read 100 of their own old slots a second. Known issue S15 lists only slow reads. The client
then repeats its orders with `fenceline submit --first-order-number 1`, and adds one new order.
--control omits the reads.
"""
import asyncio
import random
import time

from cluster_harness import Cluster
from fenceline import AsyncClient
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

BUSY_CLIENT_COUNT, READER_COUNT, ORDER_COUNT = 200, 100, 20
LOAD_SECONDS, READS_PER_SECOND, RERUN_TIMEOUT = 45, 100, 60
RERUN_CLIENT = BUSY_CLIENT_COUNT + READER_COUNT

expect_failure(is_timing_dependent=True)


async def commit_orders(client: AsyncClient) -> list[int]:
    """Returns the slots."""
    start_time, slots = time.monotonic(), []
    for number, delay in enumerate(
        sorted(random.random() * LOAD_SECONDS for _ in range(ORDER_COUNT)), 1
    ):
        await asyncio.sleep(start_time + delay - time.monotonic())
        outcome = await client.commit(b"order %d" % number)
        assert outcome.slot is not None
        slots.append(outcome.slot)
    return slots


async def run_scenario(cluster: Cluster) -> float:
    clients = [
        AsyncClient(
            cluster.dir, client_id, first_order_number=1, should_share_links=True, timeout=600
        )
        for client_id in range(BUSY_CLIENT_COUNT, RERUN_CLIENT + 1)
    ]
    await asyncio.gather(*(client.wait_until_ready() for client in clients))
    load = await asyncio.to_thread(
        cluster.bench, LOAD_SECONDS, rate=100000, clients=BUSY_CLIENT_COUNT
    )
    slots = await asyncio.gather(*map(commit_orders, clients))
    await asyncio.to_thread(load.wait_for_report)
    await clients[-1].close_session()
    read_waits, read_tasks = [], []

    async def read_own_slot(index: int) -> None:
        start_time = time.monotonic()
        await clients[index].read_slot(random.choice(slots[index]))
        read_waits.append(time.monotonic() - start_time)

    async def start_reads() -> None:
        while not IS_CONTROL:
            read_tasks.append(asyncio.create_task(read_own_slot(random.randrange(READER_COUNT))))
            await asyncio.sleep(1 / READS_PER_SECOND)

    read_tasks.append(asyncio.create_task(start_reads()))
    await asyncio.sleep(5)
    lines = "".join(f"order {number}\n" for number in range(1, ORDER_COUNT + 2))
    start_time = time.monotonic()
    code, output, errors = await asyncio.to_thread(
        cluster.run, "submit", "--client", RERUN_CLIENT, "--first-order-number", 1, input=lines,
        timeout=RERUN_TIMEOUT,
    )
    wait = time.monotonic() - start_time
    if wait < 5 and (code != 0 or len(output.splitlines()) != ORDER_COUNT + 1):
        fail_setup(f"submit exited with {code}: {errors}")
    print(
        f"submit exited with {code}; {len(read_waits)} reads, of which the slowest took"
        f" {max(read_waits, default=0):.1f} s"
    )
    return wait


with Cluster(clients=RERUN_CLIENT + 1) as cluster:
    cluster.start_all()
    rerun_wait = asyncio.run(run_scenario(cluster))
    finish(
        rerun_wait < 5,
        f"expected the new order acknowledged within 5 s, got {rerun_wait:.1f} s",
        is_within_ceiling=rerun_wait < 30,
    )
