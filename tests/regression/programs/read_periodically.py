"""Reads twice a second with each read-only client.

Usage: read_periodically.py CLUSTER_DIRECTORY CLIENT_ID...
"""
import asyncio
import sys

from fenceline import AsyncClient, FencelineError


async def run_reader(client_id: int) -> None:
    async with AsyncClient(sys.argv[1], client_id, is_read_only=True) as client:
        while True:
            try:
                await client.read_latest_slot()
            except FencelineError:
                pass
            await asyncio.sleep(0.5)


async def main() -> None:
    await asyncio.gather(*(run_reader(int(client_id)) for client_id in sys.argv[2:]))


asyncio.run(main())
