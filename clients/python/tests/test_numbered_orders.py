"""The keyword `first_order_number`."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from fenceline import AsyncClient, Client, ErrorCode, FencelineError, OrderOutcome, OrderStatus

CLIENT_ID = 9


def get_next_order_number(cluster_directory: Path) -> int:
    with Client(cluster_directory, CLIENT_ID, has_permanent_order_numbers=True) as client:
        return client.wait_until_ready() + 1


def test_repeated_work_reports_the_original_slots(running_cluster: Path) -> None:
    first_number = get_next_order_number(running_cluster)
    payloads = [b"BUY %d" % index for index in range(3000)]
    with Client(running_cluster, CLIENT_ID, first_order_number=first_number) as client:
        slots = [outcome.slot for outcome in client.commit_all(payloads[:2000])]
    client = Client(
        running_cluster, CLIENT_ID, first_order_number=first_number, max_pending_orders=100
    )
    outcomes = client.commit_all(payloads)
    client.close()
    assert [outcome.order_number - first_number for outcome in outcomes] == list(range(3000))
    assert [outcome.was_skipped for outcome in outcomes] == [True] * 2000 + [False] * 1000
    assert [outcome.slot for outcome in outcomes] == list(range(slots[0], slots[0] + 3000))


def test_different_payload_is_refused(running_cluster: Path) -> None:
    first_number = get_next_order_number(running_cluster)
    with Client(running_cluster, CLIENT_ID, first_order_number=first_number) as client:
        client.commit(b"BUY")
    with Client(running_cluster, CLIENT_ID, first_order_number=first_number) as client:
        outcomes = client.commit_all([b"SELL", b"next"])
    assert [outcome.status for outcome in outcomes] == [OrderStatus.REFUSED] * 2
    assert "different payload" in outcomes[0].reason
    assert get_next_order_number(running_cluster) == first_number + 1


def test_different_payload_is_reported_without_a_callback(running_cluster: Path) -> None:
    first_number = get_next_order_number(running_cluster)
    with Client(running_cluster, CLIENT_ID, first_order_number=first_number) as client:
        client.commit(b"BUY")
    with pytest.raises(FencelineError, match="different payload"):
        with Client(running_cluster, CLIENT_ID, first_order_number=first_number) as client:
            client.submit(b"SELL")
    program = (
        "import sys, fenceline\n"
        f"client = fenceline.Client(sys.argv[1], {CLIENT_ID}, first_order_number={first_number})\n"
        "client.submit(b'SELL')"
    )
    command = [sys.executable, "-c", program, str(running_cluster)]
    assert b"different payload" in subprocess.run(command, capture_output=True, timeout=30).stderr


@pytest.fixture
def used_number(running_cluster: Path) -> int:
    """An order number that was delivered with the payload BUY."""
    order_number = get_next_order_number(running_cluster)
    with Client(running_cluster, CLIENT_ID, first_order_number=order_number) as client:
        client.commit(b"BUY")
    return order_number


@pytest.mark.parametrize("method_name", ["flush", "close_session"])
def test_waiting_call_raises_a_conflict_once(
    running_cluster: Path, used_number: int, method_name: str, caplog: pytest.LogCaptureFixture
) -> None:
    client = Client(running_cluster, CLIENT_ID, first_order_number=used_number)
    client.submit(b"SELL")
    with pytest.raises(FencelineError, match="different payload"):
        getattr(client, method_name)()
    client.close()
    assert not caplog.records


def test_close_logs_a_conflict_that_only_a_poll_has_received(
    running_cluster: Path, used_number: int, caplog: pytest.LogCaptureFixture
) -> None:
    client = Client(running_cluster, CLIENT_ID, first_order_number=used_number)
    client.submit(b"SELL")
    while client.pending_count > 0:
        client.poll(0.01)
    client.close()
    assert "different payload" in caplog.text


def test_conflict_of_a_cancelled_call_is_raised(running_cluster: Path, used_number: int) -> None:
    async def cancel_commit() -> None:
        client = AsyncClient(running_cluster, CLIENT_ID, first_order_number=used_number)
        task = asyncio.create_task(client.commit(b"SELL"))
        await asyncio.sleep(0)
        task.cancel()
        try:
            await client.flush()
        finally:
            client.close()

    with pytest.raises(FencelineError, match="different payload"):
        asyncio.run(cancel_commit())


def test_invalid_first_number_raises(running_cluster: Path) -> None:
    for first_number in 0, get_next_order_number(running_cluster) + 1:
        with pytest.raises(FencelineError, match="first.order.number") as raised:
            Client(running_cluster, CLIENT_ID, first_order_number=first_number).wait_until_ready()
        assert raised.value.code is ErrorCode.INVALID_ARGUMENT


def commit_payloads(cluster_directory: Path, payloads: list[bytes]) -> int:
    """Returns the first order number. A repetition gets each outcome without a round trip."""
    first_number = get_next_order_number(cluster_directory)
    with Client(cluster_directory, CLIENT_ID, first_order_number=first_number) as client:
        client.commit_all(payloads)
    return first_number


def test_outcome_follows_the_return_of_submit(running_cluster: Path) -> None:
    payloads = [b"BUY %d" % index for index in range(20)]
    pending_numbers: set[int] = set()
    with Client(
        running_cluster,
        CLIENT_ID,
        first_order_number=commit_payloads(running_cluster, payloads),
        on_outcome=lambda outcome: pending_numbers.discard(outcome.order_number),
        max_pending_orders=1,
    ) as client:
        for payload in payloads:
            pending_numbers.add(client.submit(payload))
    assert pending_numbers == set()


def test_outcome_follows_the_return_of_a_waiting_async_submit(running_cluster: Path) -> None:
    payloads = [b"BUY %d" % index for index in range(20)]
    pending_numbers: set[int] = set()

    async def submit_payload(client: AsyncClient, payload: bytes) -> None:
        pending_numbers.add(await client.submit(payload))

    async def repeat_payloads() -> None:
        async with AsyncClient(
            running_cluster,
            CLIENT_ID,
            first_order_number=commit_payloads(running_cluster, payloads),
            on_outcome=lambda outcome: pending_numbers.discard(outcome.order_number),
            max_pending_orders=1,
        ) as client:
            await asyncio.gather(*(submit_payload(client, payload) for payload in payloads))
            await client.flush()

    asyncio.run(repeat_payloads())
    assert pending_numbers == set()


def test_no_order_takes_the_number_of_one_that_timed_out(stopped_cluster: Path) -> None:
    async def submit_asynchronously() -> list[int | BaseException]:
        client = AsyncClient(stopped_cluster, 0, first_order_number=1, max_pending_orders=1)
        calls = [client.submit(b"a", timeout) for timeout in (600, 0.05, 600)]
        results = await asyncio.gather(*calls, return_exceptions=True)
        client.close()
        return results

    assert [getattr(result, "code", result) for result in asyncio.run(submit_asynchronously())] == [
        1,
        ErrorCode.TIMEOUT,
        ErrorCode.UNAVAILABLE,
    ]
    client = Client(stopped_cluster, 0, first_order_number=1, max_pending_orders=1)
    client.submit(b"a")
    with pytest.raises(FencelineError, match="capacity"):
        client.commit(b"b", timeout=0.05)
    with pytest.raises(FencelineError, match="would take its number"):
        client.submit(b"c")
    client.close()


def test_async_submit_raises_the_close_after_all_outcomes(running_cluster: Path) -> None:
    """The second order is refused, and closes the client, before its own submit has returned."""
    outcomes: list[OrderOutcome] = []
    outcome_counts: list[int] = []

    async def submit_payload(client: AsyncClient, payload: bytes) -> None:
        try:
            await client.submit(payload)
        except FencelineError:
            outcome_counts.append(len(outcomes))

    async def repeat_payloads() -> None:
        async with AsyncClient(
            running_cluster,
            CLIENT_ID,
            first_order_number=commit_payloads(running_cluster, [b"BUY"] * 4),
            on_outcome=outcomes.append,
            max_pending_orders=1,
        ) as client:
            payloads = [b"BUY", b"SELL", b"BUY", b"BUY"]
            await asyncio.gather(*(submit_payload(client, payload) for payload in payloads))

    asyncio.run(repeat_payloads())
    assert outcome_counts == [2, 2]
