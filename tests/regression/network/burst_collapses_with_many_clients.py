"""CO1, L3: clients behind one uplink of 10 Mbit/s submit 12,000 orders of 200 bytes in all, which
the link carries in 2 s.

This is C12's burst, spread over more clients. With --control, one client submits the same orders.
"""
import argparse
import asyncio
import json
import subprocess
import sys
import time

from cluster_harness import PIPE, read_line
from fenceline import AsyncClient
from namespace_cluster import NamespaceCluster
from verdict import fail_setup, finish

ORDER_COUNT, ORDER_BYTES, MAX_WAIT_SECONDS = 12_000, 200, 5
parser = argparse.ArgumentParser()
for flag in ("control", "share-links", "reads", "lease"):
    parser.add_argument("--" + flag, action="store_true")
parser.add_argument("--clients", type=int, default=200)
parser.add_argument("--worker")
arguments = parser.parse_args()
client_count = 1 if arguments.control else arguments.clients


async def read_latest_slots(client: AsyncClient) -> None:
    while True:
        await asyncio.sleep(0.1)
        await client.read_latest_slot()


async def submit_burst() -> None:
    clients = [
        AsyncClient(
            arguments.worker,
            client_id,
            should_share_links=arguments.share_links,
            has_lease=arguments.lease,
            timeout=40,
        )
        for client_id in range(client_count)
    ]
    await asyncio.gather(*(client.commit(b"first") for client in clients))
    await asyncio.sleep(3)
    readers = [
        asyncio.create_task(read_latest_slots(client)) for client in clients if arguments.reads
    ]
    print(flush=True)
    start_time = time.monotonic()
    await asyncio.gather(
        *(
            client.commit_all([b"x" * ORDER_BYTES] * (ORDER_COUNT // client_count))
            for client in clients
        )
    )
    print(time.monotonic() - start_time, flush=True)
    for reader in readers:
        reader.cancel()


def get_link_bytes() -> int:
    link = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "uplink"]))[0]
    return int(link["stats64"]["tx"]["bytes"])


if arguments.worker:
    sys.exit(asyncio.run(submit_burst()))
with NamespaceCluster(clients=client_count) as cluster:
    cluster.start_all()
    namespace_pid = cluster.add_remote_host("10.9.0.50", megabits_per_second=10)
    worker = cluster.popen(
        ["nsenter", "-t", namespace_pid, "-n", sys.executable, *sys.argv, "--worker", cluster.dir],
        stdout=PIPE,
    )
    read_line(worker)
    start_bytes = get_link_bytes()
    if not (line := read_line(worker)):
        fail_setup("the worker exited without a result")
    finish(
        float(line) < MAX_WAIT_SECONDS,
        f"expected all outcomes within {MAX_WAIT_SECONDS} s; got {float(line):.1f} s, with "
        f"{(get_link_bytes() - start_bytes) / (ORDER_COUNT * ORDER_BYTES):.1f} times the orders' "
        "bytes on the link",
    )
