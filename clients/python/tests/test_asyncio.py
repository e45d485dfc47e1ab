"""AsyncClient and AsyncSubscriber."""

import asyncio
import os
import types
from collections.abc import Coroutine, Generator
from pathlib import Path
from typing import Any

import pytest

from fenceline import AsyncClient, AsyncSubscriber, Client, FencelineError


def test_concurrent_commits_reach_a_live_subscriber_in_call_order(running_cluster: Path) -> None:
    payloads = [b"%d" % index for index in range(500)]

    async def collect_orders(from_slot: int) -> list[tuple[int, bytes]]:
        async with AsyncSubscriber(running_cluster, from_slot, timeout=60) as subscriber:
            stream = subscriber.iterate_orders()
            orders = [await anext(stream) for _ in payloads]
        return [(order.slot, order.payload) for order in orders]

    async def run_test() -> None:
        async with AsyncClient(running_cluster, 8, max_pending_orders=50) as client:
            collector = asyncio.create_task(collect_orders(await client.read_latest_slot() + 1))
            outcomes = await asyncio.gather(*map(client.commit, payloads))
            slots = [outcome.slot for outcome in outcomes]
            assert await collector == list(zip(slots, payloads))
            assert (await client.read_slot(slots[7])).payload == payloads[7]
            assert await client.read_order_history(500) == [(500, slots[-1], 1)]
            assert await client.close_session()

    asyncio.run(run_test())


def test_cancelled_commit_still_commits(running_cluster: Path) -> None:
    async def run_test() -> None:
        async with AsyncClient(running_cluster, 9) as client:
            commit = asyncio.create_task(client.commit(b"cancelled"))
            await asyncio.sleep(0)
            commit.cancel()
            assert await client.flush()
            content = await client.read_slot(await client.read_latest_slot())
            assert content.payload == b"cancelled"

    asyncio.run(run_test())


def test_clients_share_links_and_survive_a_close_and_an_exception(running_cluster: Path) -> None:
    def count_descriptors() -> int:
        return len(list(Path("/proc/self/fd").iterdir()))

    def raise_error(outcome: object) -> None:
        raise ValueError(outcome)

    async def run_test() -> None:
        errors: list[type] = []
        asyncio.get_running_loop().set_exception_handler(
            lambda _, context: errors.append(type(context["exception"]))
        )
        initial_count = count_descriptors()
        clients = [
            AsyncClient(running_cluster, client_id, on_outcome=raise_error, should_share_links=True)
            for client_id in range(10, 16)
        ]
        await asyncio.gather(*(client.wait_until_ready() for client in clients))
        assert count_descriptors() - initial_count < 3 * len(clients)
        clients.pop(0).close()
        outcomes = await asyncio.gather(*(client.commit(b"shared") for client in clients))
        assert len({outcome.slot for outcome in outcomes}) == len(clients)
        assert errors == [ValueError] * len(clients)
        for client in clients:
            client.close()
        assert count_descriptors() <= initial_count

    asyncio.run(run_test())
    with pytest.raises(FencelineError, match="use AsyncClient"):
        Client(running_cluster, 10, should_share_links=True)


def test_close_fails_waiting_calls(stopped_cluster: Path) -> None:
    async def run_test() -> None:
        client = AsyncClient(stopped_cluster, 0)
        subscriber = AsyncSubscriber(stopped_cluster)
        calls = asyncio.gather(
            client.commit(b"a"),
            client.read_latest_slot(),
            anext(subscriber.iterate_orders()),
            return_exceptions=True,
        )
        await asyncio.sleep(0)
        client.close()
        subscriber.close()
        assert [type(result) for result in await calls] == [FencelineError] * 3

    asyncio.run(run_test())


def test_connecting_to_a_stopped_cluster_times_out(stopped_cluster: Path) -> None:
    async def run_test() -> None:
        async with AsyncClient(stopped_cluster, 0, timeout=0.2):
            pass

    with pytest.raises(FencelineError, match="no session"):
        asyncio.run(run_test())


def test_poll_does_not_wake_unanswered_reads(stopped_cluster: Path) -> None:
    step_count = 0

    @types.coroutine
    def count_steps(read: Coroutine[Any, Any, int]) -> Generator[Any, None, None]:
        nonlocal step_count
        for future in read.__await__():
            step_count += 1
            yield future

    async def run_test() -> None:
        client = AsyncClient(stopped_cluster, 0, timeout=1)
        with pytest.raises(FencelineError):
            await count_steps(client.read_latest_slot())
        client.close()

    asyncio.run(run_test())
    assert step_count == 1


def test_order_history_includes_orders_under_back_pressure(running_cluster: Path) -> None:
    async def run_test() -> None:
        async with AsyncClient(running_cluster, 0, max_pending_orders=1) as client:
            tasks = [asyncio.create_task(client.submit(b"a")) for _ in range(20)]
            await asyncio.sleep(0)
            history = await client.read_order_history()
            await asyncio.gather(*tasks)
            assert sum(order_range.order_count for order_range in history) == 20

    asyncio.run(run_test())


def test_clients_of_one_event_loop_share_a_thread_and_the_cluster_file(
    stopped_cluster: Path,
) -> None:
    async def run_test() -> None:
        clients = [AsyncClient(stopped_cluster, 0)]
        thread_ids = set(os.listdir("/proc/self/task"))
        clients += [AsyncClient(stopped_cluster, client_id) for client_id in range(1, 8)]
        assert set(os.listdir("/proc/self/task")) <= thread_ids
        assert all(client._cluster is clients[0]._cluster for client in clients)
        with open(stopped_cluster / "cluster.toml", "a") as file:
            file.write("# A new client must read this version.\n")
        clients.append(AsyncClient(stopped_cluster, 8))
        assert clients[-1]._cluster is not clients[0]._cluster
        for client in clients:
            client.close()

    asyncio.run(run_test())
