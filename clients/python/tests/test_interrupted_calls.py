"""An exception or a cancellation has no hidden effect on orders, outcomes and the stream."""

import asyncio
import itertools
import signal
import sys
from pathlib import Path
from types import FrameType

import pytest

import fenceline
from fenceline import (
    AsyncClient,
    Client,
    ErrorCode,
    FencelineError,
    OrderOutcome,
    OrderStatus,
    Subscriber,
)


def test_invalid_payload_submits_no_other(stopped_cluster: Path) -> None:
    async def commit_asynchronously() -> None:
        async_client = AsyncClient(stopped_cluster, 0)
        with pytest.raises(FencelineError, match="0 bytes"):
            await async_client.commit_all([b"a", b"b", b""])
        assert async_client.pending_count == 0
        async_client.close()

    client = Client(stopped_cluster, 0)
    with pytest.raises(FencelineError, match="0 bytes"):
        client.commit_all([b"a", b"b", b""])
    with pytest.raises(ZeroDivisionError):
        client.commit_all(b"%d" % (1 // divisor) for divisor in (1, 0))
    assert client.pending_count == 0
    asyncio.run(commit_asynchronously())


def test_commit_all_reports_each_payload_after_a_partial_submission(stopped_cluster: Path) -> None:
    async def commit_asynchronously() -> list[OrderOutcome]:
        async_client = AsyncClient(stopped_cluster, 0, timeout=0, max_pending_orders=2)
        outcomes = await async_client.commit_all([b"a"] * 3, timeout=1)
        async_client.close()
        return outcomes

    client = Client(stopped_cluster, 0, timeout=0, max_pending_orders=2)
    for outcomes in client.commit_all([b"a"] * 3, timeout=1), asyncio.run(commit_asynchronously()):
        assert [outcome.order_number for outcome in outcomes] == [1, 2, 0]
        assert outcomes[2].status is OrderStatus.REFUSED
        assert "pending orders" in outcomes[2].reason


def test_submit_that_raises_has_submitted_nothing(running_cluster: Path) -> None:
    def raise_error(outcome: OrderOutcome) -> None:
        raise KeyError(outcome.order_number)

    order_numbers, error_count = [], 0
    with Client(running_cluster, 0, on_outcome=raise_error, max_pending_orders=5) as client:
        while error_count < 20:
            try:
                order_numbers.append(client.submit(b"a"))
            except KeyError:
                error_count += 1
        client.close()  # The end of the block would pass the other outcomes to raise_error.
    assert order_numbers == list(range(1, len(order_numbers) + 1))
    assert len(order_numbers) >= error_count


def test_callbacks_do_not_nest_and_end_at_close(running_cluster: Path) -> None:
    order_numbers: list[int] = []

    def commit_next_order(outcome: OrderOutcome) -> None:
        assert client.commit(b"nested").status is OrderStatus.COMMITTED
        assert client.flush()
        order_numbers.append(outcome.order_number)
        if outcome.order_number == 15:
            client.close()

    with Client(running_cluster, 0, on_outcome=commit_next_order) as client:
        client.commit_all([b"a"] * 10)
        while len(order_numbers) < 15:
            client.poll(60)
    assert order_numbers == list(range(1, 16))


def test_signals_lose_and_repeat_no_slot(running_cluster: Path) -> None:
    package_directory = str(Path(fenceline.__file__).parent)

    def raise_inside_package(signal_number: int, frame: FrameType | None) -> None:
        while frame is not None and sys.exc_info()[0] is None:
            if frame.f_code.co_filename.startswith(package_directory):
                raise KeyboardInterrupt
            frame = frame.f_back

    with Client(running_cluster, 0) as client:
        first_slot = client.commit(b"a").slot
        for _ in range(20_000):
            client.submit_message(1, b"fill")
        assert client.flush()
    slots: list[int] = []
    interrupt_count = 0
    with Subscriber(running_cluster, first_slot, should_follow=False, timeout=60) as subscriber:
        signal.signal(signal.SIGALRM, raise_inside_package)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        try:
            while True:
                try:
                    slots.extend(order.slot for order in subscriber.iterate_orders())
                    break
                except KeyboardInterrupt:
                    interrupt_count += 1
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    assert interrupt_count > 0
    assert slots == list(range(first_slot, first_slot + 20_001))


def test_close_session_follows_cancelled_calls_under_back_pressure(running_cluster: Path) -> None:
    outcomes: list[OrderOutcome] = []

    async def run_test() -> None:
        async with AsyncClient(
            running_cluster, 0, on_outcome=outcomes.append, max_pending_orders=1
        ) as client:
            tasks = [asyncio.create_task(client.submit(b"a")) for _ in range(10)]
            await asyncio.sleep(0)
            for task in tasks:
                task.cancel()
            assert await client.close_session()

    asyncio.run(run_test())
    assert [outcome.status for outcome in outcomes] == [OrderStatus.COMMITTED] * 10


def test_back_pressure_timeout_of_a_cancelled_call_is_reported(stopped_cluster: Path) -> None:
    async def run_test() -> None:
        loop = asyncio.get_running_loop()
        error = loop.create_future()
        loop.set_exception_handler(lambda _, context: error.set_result(context["exception"]))
        client = AsyncClient(stopped_cluster, 0, timeout=0.2, max_pending_orders=1)
        await client.submit(b"a", timeout=600)
        task = asyncio.create_task(client.submit(b"b"))
        await asyncio.sleep(0)
        task.cancel()
        assert (await asyncio.wait_for(error, 20)).code is ErrorCode.TIMEOUT
        client.close()

    asyncio.run(run_test())


def schedule_interrupt(point_index: int) -> None:
    """Raises at the package's `point_index`-th point where CPython can run a signal handler."""
    package_directory, indices = str(Path(fenceline.__file__).parent), itertools.count()

    def count_point(frame: FrameType, event: str, argument: object) -> None:
        is_in_package = frame.f_code.co_filename.startswith(package_directory)
        if is_in_package and event in ("call", "c_return") and next(indices) == point_index:
            raise KeyboardInterrupt

    sys.setprofile(count_point)


@pytest.mark.parametrize("is_async", [False, True])
def test_interrupted_submit_names_its_order(stopped_cluster: Path, is_async: bool) -> None:
    async def run_test() -> None:
        note_count = 0
        for point_index in itertools.count():
            client: Client | AsyncClient
            client = AsyncClient(stopped_cluster, 0) if is_async else Client(stopped_cluster, 0)
            try:
                schedule_interrupt(point_index)
                result = client.submit(b"a")
                assert (result if isinstance(result, int) else await result) == 1
                break
            except KeyboardInterrupt as error:
                has_note = "from order number 1 on" in "".join(getattr(error, "__notes__", []))
                await asyncio.sleep(0)
                assert client.pending_count == has_note
                assert client.last_order_number == has_note
                note_count += has_note
            finally:
                sys.setprofile(None)
                client.close()
        assert note_count > 0

    asyncio.run(run_test())
