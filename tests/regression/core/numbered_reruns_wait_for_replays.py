"""P5: after a crash of a client process, numbered reruns must not delay its new orders by over 5 s.

Each of the quiet clients of one process commits 20 numbered orders at random times, while other
clients trade. When the load has ended, the process is killed. Its successor repeats the same orders
with the same first_order_number, as docs/reference/library.md recommends, and submits one new
order. No node fails, and the cluster is idle. --control starts at the first unused number instead.
"""
import asyncio
import random
import sys
import time
from pathlib import Path

from cluster_harness import PIPE, Cluster, read_line, write_line
from fenceline import AsyncClient, OrderStatus
from verdict import IS_CONTROL, expect_failure, fail_setup, fail_test, finish

BUSY_CLIENT_COUNT, QUIET_CLIENT_COUNT, ORDER_COUNT = 200, 200, 20
LOAD_SECONDS, ORDERS_PER_SECOND, RERUN_TIMEOUT = 45, 100_000, 80
QUIET_CLIENTS = range(BUSY_CLIENT_COUNT, BUSY_CLIENT_COUNT + QUIET_CLIENT_COUNT)

expect_failure(is_timing_dependent=True)


def connect_clients(cluster_directory: Path, first_order_number: int) -> list[AsyncClient]:
    return [
        AsyncClient(
            cluster_directory, client_id, first_order_number=first_order_number,
            should_share_links=True, timeout=600,
        )
        for client_id in QUIET_CLIENTS
    ]


async def run_first_process(cluster_directory: Path) -> None:
    clients = connect_clients(cluster_directory, 1)
    await asyncio.gather(*(client.wait_until_ready() for client in clients))
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.readline)
    start_time = time.monotonic()

    async def commit_orders(client: AsyncClient) -> None:
        delays = sorted(random.random() * LOAD_SECONDS for _ in range(ORDER_COUNT))
        for number, delay in enumerate(delays, 1):
            await asyncio.sleep(start_time + delay - time.monotonic())
            await client.commit(b"order %d" % number)

    await asyncio.gather(*map(commit_orders, clients))
    print("committed", flush=True)
    await asyncio.sleep(3600)


async def rerun_orders(cluster_directory: Path) -> list[float]:
    """Returns the wait of each client's new order."""
    first_order_number = ORDER_COUNT + 1 if IS_CONTROL else 1
    start_time, waits = time.monotonic(), []

    async def commit_orders(client: AsyncClient) -> None:
        numbers = range(first_order_number, ORDER_COUNT + 2)
        outcomes = await asyncio.gather(
            *(client.commit(b"order %d" % number) for number in numbers)
        )
        if any(
            outcome.status is not OrderStatus.COMMITTED
            or outcome.was_skipped != (number <= ORDER_COUNT)
            for number, outcome in zip(numbers, outcomes)
        ):
            fail_test(f"expected skipped orders and one new order, got {outcomes}")
        waits.append(time.monotonic() - start_time)

    clients = connect_clients(cluster_directory, first_order_number)
    await asyncio.wait(
        [asyncio.create_task(commit_orders(client)) for client in clients], timeout=RERUN_TIMEOUT
    )
    return waits


if "--worker" in sys.argv:
    asyncio.run(run_first_process(Path(sys.argv[-1])))

with Cluster(clients=BUSY_CLIENT_COUNT + QUIET_CLIENT_COUNT) as cluster:
    cluster.start_all()
    worker = cluster.popen(
        [sys.executable, *sys.argv, "--worker", cluster.dir], stdin=PIPE, stdout=PIPE
    )
    if read_line(worker) != "ready":
        fail_setup("the quiet clients did not open")
    load = cluster.bench(LOAD_SECONDS, rate=ORDERS_PER_SECOND, clients=BUSY_CLIENT_COUNT)
    write_line(worker, "")
    load.wait_for_report()
    if read_line(worker) != "committed":
        fail_setup("the quiet clients did not commit")
    worker.kill()
    worker.wait()
    waits = sorted(asyncio.run(rerun_orders(cluster.dir)))
    print(
        "slots", cluster.status().get("last_slot"), "replays", cluster.count_replays(),
        "median wait", round(waits[len(waits) // 2], 1) if waits else None,
    )
    timely_count = sum(wait < 5 for wait in waits)
    finish(
        timely_count == QUIET_CLIENT_COUNT,
        f"expected all {QUIET_CLIENT_COUNT} new orders acknowledged within 5 s, got"
        f" {timely_count} within 5 s and {len(waits)} within"
        f" {max(waits, default=RERUN_TIMEOUT):.1f} s",
        is_within_ceiling=len(waits) == QUIET_CLIENT_COUNT and max(waits) < 60,
    )
