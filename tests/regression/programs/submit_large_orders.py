"""Submits orders of 4 KB on average from clients that share links. Every second client has a lease.

Usage: submit_large_orders.py CLUSTER_DIRECTORY FIRST_CLIENT_ID CLIENT_COUNT ORDERS_PER_SECOND
Prints "ready", and then the error of each client whose session ends.
"""
import asyncio
import random
import sys
import time

from fenceline import AsyncClient, FencelineError

first_client_id, client_count, orders_per_second = map(int, sys.argv[2:])


async def submit_orders(client: AsyncClient, generator: random.Random) -> None:
    due_time = time.monotonic()
    try:
        while True:
            due_time += generator.expovariate(orders_per_second / client_count)
            await asyncio.sleep(due_time - time.monotonic())
            await client.submit(bytes(generator.randint(10, 8192)))
    except FencelineError as error:
        print(error)


async def run_clients() -> None:
    client_ids = range(first_client_id, first_client_id + client_count)
    clients = [
        AsyncClient(
            sys.argv[1],
            client_id,
            has_lease=client_id % 2 == 0,
            should_share_links=True,
            timeout=600,
        )
        for client_id in client_ids
    ]
    await asyncio.gather(*(client.wait_until_ready() for client in clients))
    print("ready")
    await asyncio.gather(*map(submit_orders, clients, map(random.Random, client_ids)))


asyncio.run(run_clients())
