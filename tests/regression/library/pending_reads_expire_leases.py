"""LM2, CO1: a client's pending reads must not stop its orders or expire the leases of its poller.

Client 0 trades and reads READ_COUNT of its old slots at once. Client 1 only shares the poller. No
node fails. With --control, a read-only client with the same identifier makes the same reads. With
--limit-reads, client 0 keeps at most 100 of the reads pending, which is below kMaxPendingQueries.
"""
import asyncio
import json
import random
import sys
import time
from typing import Any

from cluster_harness import Cluster
from fenceline import AsyncClient, FencelineError, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

OLD_ORDER_COUNT, OLD_ORDER_BYTES, READ_COUNT, TRADING_SECONDS = 25000, 8000, 4000, 25
MAX_PENDING_READS = 100 if "--limit-reads" in sys.argv else READ_COUNT


async def run_clients(cluster: Cluster) -> float:
    """Returns the longest wait of an order, in seconds."""
    async with AsyncClient(cluster.dir, 0) as writer:
        outcomes = await writer.commit_all(b"x" * OLD_ORDER_BYTES for _ in range(OLD_ORDER_COUNT))
        if any(outcome.status is not OrderStatus.COMMITTED for outcome in outcomes):
            fail_setup("an order of the history was not committed")
    options: dict[str, Any] = {"has_lease": True, "should_share_links": True}
    async with (
        AsyncClient(cluster.dir, 0, **options) as trader,
        AsyncClient(cluster.dir, 1, **options),
        AsyncClient(cluster.dir, 0, is_read_only=True) as read_only_client,
    ):
        reader = read_only_client if IS_CONTROL else trader
        read_limit, start_times, waits = asyncio.Semaphore(MAX_PENDING_READS), {}, [0.0]

        async def read_slot(slot: int) -> None:
            async with read_limit:
                await reader.read_slot(slot)

        async def commit_order(index: int) -> None:
            start_times[index] = time.monotonic()
            await trader.commit(b"BUY 1 100")
            waits.append(time.monotonic() - start_times.pop(index))

        slots = random.Random(1).sample(range(1, OLD_ORDER_COUNT), READ_COUNT)
        tasks = [asyncio.create_task(read_slot(slot)) for slot in slots]
        end_time = time.monotonic() + TRADING_SECONDS
        while time.monotonic() < end_time:
            tasks.append(asyncio.create_task(commit_order(len(tasks))))
            await asyncio.sleep(0.002)
        waits += [
            time.monotonic() - start_times[index]
            for index in start_times
            if not tasks[index].done()
        ]
        print(f"{sum(task.done() for task in tasks[:READ_COUNT])} of {READ_COUNT} reads ended")
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        return max(waits)


with Cluster() as cluster:
    cluster.start_all()
    try:
        max_wait = asyncio.run(run_clients(cluster))
    except FencelineError as error:
        fail_setup(str(error))
    exit_code, output, errors = cluster.run(
        "tail", "--no-follow", "--json", "--events", "--from", OLD_ORDER_COUNT
    )
    if exit_code != 0:
        fail_setup(f"tail exited with {exit_code}: {errors}")
    expired_ids = [
        record["client"]
        for record in map(json.loads, output.splitlines())
        if record.get("cause") == "lease_expired"
    ]
    finish(
        not expired_ids and max_wait < 5,
        "expected no expired lease and no order that waits 5 s; got lease_expired for clients "
        f"{sorted(expired_ids)} and a longest wait of {max_wait:.1f} s",
    )
