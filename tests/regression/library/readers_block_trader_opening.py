"""RD4, CO1: read-only clients must not keep the trader of their identifier from opening its
session.

READER_COUNT read-only clients of identifier 0 each read twice a second. The trader connects through
TCP proxies with a round trip of ROUND_TRIP_SECONDS, and commits one order; it does so three times.
With --control, the readers use other identifiers.
"""
import argparse
import asyncio
import contextlib
import functools
import random
import shutil
import sys
import time

import tomllib
from cluster_harness import Cluster
from fenceline import AsyncClient, FencelineError
from verdict import fail_setup, finish

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--readers", type=int, default=300)
parser.add_argument("--round-trip-ms", type=int, default=80)
parser.add_argument("--worker")
arguments = parser.parse_args()
READER_COUNT, ROUND_TRIP_SECONDS, TIMEOUT_SECONDS = (
    arguments.readers,
    arguments.round_trip_ms / 1000,
    12,
)


async def run_reader(client_id: int) -> None:
    await asyncio.sleep(random.random())
    client = AsyncClient(arguments.worker, client_id, is_read_only=True)
    while True:
        with contextlib.suppress(FencelineError):
            await client.read_latest_slot()
        await asyncio.sleep(0.5)


async def run_readers() -> None:
    await asyncio.gather(
        *(run_reader(index + 1 if arguments.control else 0) for index in range(READER_COUNT))
    )


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()

    def write_chunk(chunk: bytes) -> None:
        if not writer.is_closing():
            writer.write(chunk)

    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            loop.call_later(ROUND_TRIP_SECONDS / 2, write_chunk, data)
    loop.call_later(ROUND_TRIP_SECONDS / 2, writer.close)


async def proxy_connection(
    port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    replica_reader, replica_writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.gather(
            forward_bytes(reader, replica_writer), forward_bytes(replica_reader, writer)
        )


async def measure_waits(cluster: Cluster) -> list[float]:
    proxied_directory = cluster.root / "proxied"
    shutil.copytree(cluster.dir / "keys", proxied_directory / "keys")
    config_text = (cluster.dir / "cluster.toml").read_text()
    for replica in tomllib.loads(config_text)["replicas"]:
        proxy_port = cluster.base + 70 + replica["id"]
        await asyncio.start_server(
            functools.partial(proxy_connection, replica["client_port"]), "127.0.0.1", proxy_port
        )
        config_text = config_text.replace(
            f"client_port = {replica['client_port']}\n", f"client_port = {proxy_port}\n"
        )
    (proxied_directory / "cluster.toml").write_text(config_text)
    waits = []
    for _ in range(3):
        start_time, trader = time.monotonic(), AsyncClient(proxied_directory, 0)
        with contextlib.closing(trader), contextlib.suppress(TimeoutError):
            await asyncio.wait_for(trader.commit(b"BUY 1 100"), TIMEOUT_SECONDS)
        waits.append(round(time.monotonic() - start_time, 1))
    return waits


if arguments.worker:
    asyncio.run(run_readers())

with Cluster(clients=READER_COUNT + 1) as cluster:
    cluster.start_all()
    readers = cluster.popen([sys.executable, *sys.argv, "--worker", cluster.dir])
    time.sleep(4)
    wait_seconds = asyncio.run(measure_waits(cluster))
    if readers.poll() is not None:
        fail_setup(f"the readers exited with {readers.returncode}")
    finish(
        max(wait_seconds) < 5,
        f"expected each first order within 5 s; got {wait_seconds} s (timeout {TIMEOUT_SECONDS} s)",
    )
