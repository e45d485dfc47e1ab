"""Reads of old slots block the reading client's orders and lease renewals.

One process holds the leased clients 0 to 3 on one event loop, and each submits an order every
millisecond. Client 0, the renewer, then reads --read-count random old slots. No order may wait 5 s
(CO1), and no live leased session may close (LM2). How long the reads themselves take is not
checked. The bug needs a session move with an unacknowledged entry. The slow reads cause moves by
themselves (--no-faults), but a failover is more reliable, so by default the replicas crash and
restart one at a time. --control keeps those crashes and omits the reads.
"""
import argparse
import asyncio
import json
import random
import time
from functools import partial

from cluster_harness import Cluster
from fenceline import AsyncClient, FencelineError, OrderOutcome
from verdict import fail_setup, finish

CLIENT_COUNT, OBSERVATION_SECONDS = 4, 30

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--read-count", type=int, default=10000)
parser.add_argument("--no-faults", action="store_true")
parser.add_argument("--reader", type=int, default=0)
arguments = parser.parse_args()


def restart_replicas(cluster: Cluster) -> None:
    for i in [] if arguments.no_faults else [0, 1, 2, 3, 4] * 2:
        time.sleep(0.5)
        cluster.kill("replica", i)
        time.sleep(0.2)
        cluster.start_all()


async def run_clients(cluster: Cluster, old_slot_count: int) -> tuple[list[float], list[int]]:
    submit_times: list[dict[int, float]] = [{} for _ in range(CLIENT_COUNT)]
    longest_waits = [0.0] * CLIENT_COUNT
    errors: dict[int, str] = {}

    def record_outcome(index: int, outcome: OrderOutcome) -> None:
        wait = time.monotonic() - submit_times[index].pop(outcome.order_number, time.monotonic())
        longest_waits[index] = max(longest_waits[index], round(wait, 1))

    async def submit_orders(index: int) -> None:
        try:
            while True:
                start_time = time.monotonic()
                submit_times[index][await clients[index].submit(b"order")] = start_time
                await asyncio.sleep(0.001)
        except FencelineError as error:
            errors[index] = error.message

    clients = []
    for index in range(CLIENT_COUNT):
        clients.append(
            AsyncClient(
                cluster.dir,
                index,
                has_lease=True,
                should_share_links=True,
                on_outcome=partial(record_outcome, index),
            )
        )
        await clients[-1].wait_until_ready()
    tasks = [asyncio.create_task(submit_orders(index)) for index in range(CLIENT_COUNT)]
    await asyncio.sleep(2)
    slots = (
        []
        if arguments.control
        else random.Random(1).sample(range(1, old_slot_count), arguments.read_count)
    )
    reads = [asyncio.create_task(clients[arguments.reader].read_slot(slot)) for slot in slots]
    await asyncio.gather(
        asyncio.sleep(OBSERVATION_SECONDS), asyncio.to_thread(restart_replicas, cluster)
    )
    for index in range(CLIENT_COUNT):
        longest_waits[index] = max(
            longest_waits[index],
            round(
                time.monotonic() - min(submit_times[index].values(), default=time.monotonic()), 1
            ),
        )
    print(
        f"{sum(read.done() and not read.exception() for read in reads)} of {len(reads)} reads "
        f"were answered; client errors: {errors}"
    )
    code, output, stderr = await asyncio.to_thread(
        cluster.run, "tail", "--json", "--events", "--no-follow", "--from", old_slot_count + 1
    )
    if code != 0:
        fail_setup(f"tail exited with {code}: {stderr}")
    for task in tasks + reads:
        task.cancel()
    expired_clients = sorted(
        record["client"]
        for record in map(json.loads, output.splitlines())
        if record.get("cause") == "lease_expired"
    )
    return longest_waits, expired_clients


with Cluster(clients=500) as cluster:
    cluster.start_all()
    cluster.bench(25, rate=80000, clients=500).wait_for_report()
    old_slot_count = cluster.status().get("last_slot") or 0
    if old_slot_count < 1_500_000:
        fail_setup(f"the history has only {old_slot_count} slots")
    longest_waits, expired_clients = asyncio.run(run_clients(cluster, old_slot_count))
    print(
        "term",
        cluster.status().get("term"),
        "replays",
        [cluster.metrics("replica", i).get("history_replays_total") for i in range(5)],
    )
    finish(
        max(longest_waits) < 5 and not expired_clients,
        f"expected order waits below 5 s and no expired lease, got waits of {longest_waits} s and "
        f"expired clients {expired_clients}",
    )
