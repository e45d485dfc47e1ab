"""Clients and subscribers in the children that multiprocessing forks."""

import asyncio
import multiprocessing
from collections.abc import Callable
from pathlib import Path

import pytest

from fenceline import AsyncClient, Client, FencelineError, OrderStatus, Subscriber

TIMEOUT_SECONDS = 30.0


def run_in_child(function: Callable[[], None]) -> None:
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join(TIMEOUT_SECONDS)
    child.kill()
    assert child.exitcode == 0


def test_inherited_client_fails_and_a_new_one_works(running_cluster: Path) -> None:
    def use_clients() -> None:
        operations: list[Callable[[], object]] = [
            lambda: client.submit(b"child"),
            client.read_latest_slot,
            client.flush,
            client.close_session,
        ]
        for operation in operations:
            with pytest.raises(FencelineError, match="fork"):
                operation()
        client.close()
        with Client(running_cluster, 1) as new_client:
            assert new_client.commit(b"child").status == OrderStatus.COMMITTED

    with Client(running_cluster, 0) as client:
        slot = client.commit(b"before").slot
        run_in_child(use_clients)
        assert client.commit(b"after", TIMEOUT_SECONDS).slot == slot + 2


def test_inherited_subscriber_yields_no_buffered_order(running_cluster: Path) -> None:
    def use_subscriber() -> None:
        with pytest.raises(FencelineError, match="fork"):
            next(orders)
        subscriber.close()

    with Client(running_cluster, 0) as client:
        slot = client.commit_all([b"first", b"second"])[0].slot
        with Subscriber(running_cluster, slot, timeout=TIMEOUT_SECONDS) as subscriber:
            orders = subscriber.iterate_orders()
            assert next(orders).payload == b"first"
            run_in_child(use_subscriber)
            client.commit(b"third")
            assert [next(orders).payload, next(orders).payload] == [b"second", b"third"]


def test_closing_an_inherited_async_client_does_not_disturb_the_parent(
    running_cluster: Path,
) -> None:
    async def trade() -> None:
        async with AsyncClient(running_cluster, 0) as client:
            slot = (await client.commit(b"before")).slot
            run_in_child(client.close)
            # Without its reader the client would poll only on timers, a few times a second.
            async with asyncio.timeout(TIMEOUT_SECONDS):
                for index in range(1, 301):
                    assert (await client.commit(b"after")).slot == slot + index

    asyncio.run(trade())
