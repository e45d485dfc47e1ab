"""Workloads of many clients behind one downlink of 10 Mbit/s with a queue of 50 ms.

The calling script runs twice: it starts the cluster, and with --worker it runs the clients.
With --own-links the clients do not set `should_share_links`.
"""
import asyncio
import contextlib
import sys
import time
from typing import Any, NoReturn

from cluster_harness import PIPE, read_line
from fenceline import AsyncClient, FencelineError, OrderStatus
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, fail_setup, fail_test, finish

MEGABITS_PER_SECOND, MAX_WAIT_SECONDS, MAX_RUN_SECONDS = 10, 5, 30
# The time by which an order or a session may exceed its limit.
MAX_EXCESS_SECONDS = 100


def _start_worker(client_count: int) -> None:
    """Returns only in the worker, whose last argument is the cluster directory."""
    if "--worker" in sys.argv:
        return
    with NamespaceCluster(clients=client_count) as cluster:
        cluster.start_all()
        namespace_pid = cluster.add_remote_host("10.9.0.50", megabits_per_second=1000)
        command = [sys.executable, *sys.argv, "--worker", cluster.dir]
        worker = cluster.popen(["nsenter", "-t", namespace_pid, "-n", *command], stdout=PIPE)
        if read_line(worker) != "ready":
            fail_setup("the worker did not commit its orders")
        cluster.limit_bandwidth("downlink", MEGABITS_PER_SECOND)
        print(worker.communicate()[0], end="")
        sys.exit(worker.returncode)


def _create_client(index: int, **options: Any) -> AsyncClient:
    should_share_links = "--own-links" not in sys.argv
    return AsyncClient(sys.argv[-1], index, should_share_links=should_share_links, **options)


async def _wait_for_bandwidth_limit() -> None:
    print("ready")
    await asyncio.sleep(2)


def check_large_reads(client_count: int) -> NoReturn:
    """Each leased client reads 40 own orders of 8,000 bytes, and commits an order every 0.5 s."""
    order_waits: list[float] = []
    errors: list[str] = []

    async def commit_orders(client: AsyncClient, reads: asyncio.Future[Any]) -> None:
        while not reads.done():
            start_time = time.monotonic()
            try:
                outcome = await client.commit(b"BUY 1 100")
            except FencelineError as error:
                errors.append(error.message)
                return
            finally:
                order_waits.append(time.monotonic() - start_time)
            if outcome.status is not OrderStatus.COMMITTED:
                errors.append(outcome.reason)
            await asyncio.sleep(0.5)

    async def run_clients() -> None:
        clients = [_create_client(index, has_lease=True) for index in range(client_count)]
        payload = b"x" * (8 if IS_CONTROL else 8000)
        outcomes = await asyncio.gather(*(client.commit_all([payload] * 40) for client in clients))
        await asyncio.sleep(3)
        await _wait_for_bandwidth_limit()
        reads = asyncio.gather(
            *(client.read_slot(o.slot) for client, own in zip(clients, outcomes) for o in own),
            return_exceptions=True,
        )
        traders = asyncio.gather(*(commit_orders(client, reads) for client in clients))
        start_time = time.monotonic()
        try:
            await asyncio.wait_for(traders, MAX_RUN_SECONDS + MAX_EXCESS_SECONDS)
            errors.extend(str(result) for result in await reads if isinstance(result, Exception))
        except asyncio.TimeoutError:
            fail_test(f"the reads took over {MAX_RUN_SECONDS + MAX_EXCESS_SECONDS} s")
        if (seconds := time.monotonic() - start_time) > MAX_RUN_SECONDS:
            errors.append(f"the reads took {seconds:.1f} s, which is over {MAX_RUN_SECONDS} s")

    _start_worker(client_count)
    asyncio.run(run_clients())
    finish(
        max(order_waits) <= MAX_WAIT_SECONDS and not errors,
        f"expected each order within {MAX_WAIT_SECONDS} s and no error; got a wait of "
        f"{max(order_waits):.1f} s and {len(errors)} errors {errors[:1]}",
    )


def check_resumptions(client_count: int) -> NoReturn:
    """Each client pipelines 256 orders of 120 bytes and is destroyed. Then all resume."""
    order_count, order_bytes = 1 if IS_CONTROL else 256, 120
    transfer_seconds = client_count * order_count * order_bytes * 8e-6 / MEGABITS_PER_SECOND
    max_seconds = MAX_WAIT_SECONDS + transfer_seconds
    durations: list[float] = []

    async def resume_client(index: int, start_time: float) -> AsyncClient:
        client = _create_client(index, should_resume=True)
        if (order_number := await client.wait_until_ready()) != order_count:
            fail_test(f"expected client {index} to resume at {order_count}; got {order_number}")
        durations.append(time.monotonic() - start_time)
        return client

    async def commit_orders(index: int) -> None:
        async with _create_client(index, should_resume=True) as client:
            await client.commit_all([b"x" * order_bytes] * order_count)

    async def run_clients() -> None:
        await asyncio.gather(*map(commit_orders, range(client_count)))
        await _wait_for_bandwidth_limit()
        start_time = time.monotonic()
        resumptions = asyncio.gather(*(resume_client(i, start_time) for i in range(client_count)))
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(resumptions, max_seconds + MAX_EXCESS_SECONDS)

    _start_worker(client_count)
    asyncio.run(run_clients())
    finish(
        len(durations) == client_count and max(durations) <= max_seconds,
        f"expected {client_count} sessions within {max_seconds:.1f} s, which is "
        f"{MAX_WAIT_SECONDS} s beyond the transfer; got {len(durations)}, the last after "
        f"{max(durations, default=0):.1f} s",
        is_within_ceiling=len(durations) == client_count,
    )
