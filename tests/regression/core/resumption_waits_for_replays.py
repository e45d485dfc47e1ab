"""After a crash of a client process, its quiet clients must not wait for replays of the history.

QUIET_CLIENT_COUNT clients of one process each commit one order, at evenly spread times and in
random order, while other clients trade. Once the load has ended, the replicas restart one by one,
and the process is killed and restarted with should_resume. No session may wait 5 s (CO1). --control
lets every quiet client commit another order just before that.
"""
import argparse
import asyncio
import random
import sys
import time
from pathlib import Path

from cluster_harness import PIPE, Cluster, read_line
from fenceline import AsyncClient
from verdict import fail_setup, fail_test, finish

BUSY_CLIENT_COUNT, QUIET_CLIENT_COUNT, LOAD_SECONDS, RESUMPTION_TIMEOUT = 500, 500, 75, 45
QUIET_CLIENTS = range(BUSY_CLIENT_COUNT, BUSY_CLIENT_COUNT + QUIET_CLIENT_COUNT)

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--no-restart", action="store_true")
parser.add_argument("--order-bytes", type=int, default=5)
parser.add_argument("--worker")
arguments = parser.parse_args()


async def run_first_process(cluster_directory: str | Path) -> None:
    clients = [
        AsyncClient(cluster_directory, client_id, should_share_links=True)
        for client_id in QUIET_CLIENTS
    ]
    await asyncio.gather(*(client.wait_until_ready() for client in clients))
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.readline)

    async def commit_later(client: AsyncClient) -> None:
        await asyncio.sleep(random.random() * LOAD_SECONDS)
        await client.commit(b"x" * arguments.order_bytes)

    await asyncio.gather(*map(commit_later, clients))
    await asyncio.to_thread(sys.stdin.readline)
    if arguments.control:
        await asyncio.gather(*(client.commit(b"order") for client in clients))
    print("committed", flush=True)
    await asyncio.sleep(3600)


async def resume_clients(cluster_directory: str | Path) -> list[float]:
    clients = [
        AsyncClient(
            cluster_directory, client_id, should_resume=True, should_share_links=True, timeout=600
        )
        for client_id in QUIET_CLIENTS
    ]
    start_time, waits = time.monotonic(), []

    async def resume_client(client: AsyncClient) -> None:
        if (order_number := await client.wait_until_ready()) != 1 + arguments.control:
            fail_test(f"expected the last order number {1 + arguments.control}, got {order_number}")
        waits.append(time.monotonic() - start_time)

    await asyncio.wait(
        [asyncio.create_task(resume_client(client)) for client in clients],
        timeout=RESUMPTION_TIMEOUT,
    )
    return waits


if arguments.worker:
    asyncio.run(run_first_process(arguments.worker))

with Cluster(clients=BUSY_CLIENT_COUNT + QUIET_CLIENT_COUNT) as cluster:
    cluster.start_all()
    worker = cluster.popen(
        [sys.executable, *sys.argv, "--worker", cluster.dir], stdin=PIPE, stdout=PIPE
    )
    if read_line(worker) != "ready":
        fail_setup("the quiet clients did not open")
    load = cluster.bench(LOAD_SECONDS, rate=100000, clients=BUSY_CLIENT_COUNT)
    print(file=worker.stdin, flush=True)
    load.wait_for_report()
    print(file=worker.stdin, flush=True)
    if read_line(worker) != "committed":
        fail_setup("the quiet clients did not commit")
    if not arguments.no_restart:
        for replica_id in range(5):
            cluster.nodes["replica", replica_id].terminate()
            cluster.nodes["replica", replica_id].wait()
            cluster.start_all()
        time.sleep(2)
    worker.kill()
    worker.wait()
    waits = asyncio.run(resume_clients(cluster.dir))
    print(
        "slots",
        cluster.status().get("last_slot"),
        "replays",
        [cluster.metrics("replica", i).get("history_replays_total") for i in range(5)],
    )
    timely_count = sum(wait < 5 for wait in waits)
    finish(
        timely_count == QUIET_CLIENT_COUNT,
        f"expected all {QUIET_CLIENT_COUNT} sessions ready within 5 s, got {timely_count} within "
        f"5 s and {len(waits)} within {max(waits, default=RESUMPTION_TIMEOUT):.1f} s",
    )
