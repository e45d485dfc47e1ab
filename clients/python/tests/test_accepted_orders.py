"""An order that submit has accepted reaches the log without any further call."""

import asyncio
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fenceline import (
    AsyncClient,
    Client,
    ErrorCode,
    FencelineError,
    OrderOutcome,
    OrderStatus,
    Subscriber,
)


def read_next_slot(cluster_directory: Path) -> int:
    with Client(cluster_directory, 0, is_read_only=True) as client:
        return client.read_latest_slot() + 1


def read_payloads(cluster_directory: Path, from_slot: int) -> list[bytes]:
    with Subscriber(cluster_directory, from_slot, should_follow=False, timeout=30) as subscriber:
        return [order.payload for order in subscriber.iterate_orders()]


def test_orders_leave_while_the_application_makes_no_call(running_cluster: Path) -> None:
    outcomes: list[OrderOutcome] = []
    with Subscriber(running_cluster, read_next_slot(running_cluster), timeout=15) as subscriber:
        client = Client(running_cluster, 0, on_outcome=outcomes.append)
        for payload in b"before the session opens", b"after the thread has ended":
            client.submit(payload)
            assert next(subscriber.iterate_orders()).payload == payload
            time.sleep(0.3)
    assert len(outcomes) < 2, "on_outcome ran outside the client's methods"
    assert client.flush(15)
    assert [outcome.status for outcome in outcomes] == [OrderStatus.COMMITTED] * 2
    client.close()


def test_program_that_ends_after_submit_delivers_its_order(running_cluster: Path) -> None:
    from_slot = read_next_slot(running_cluster)
    program = "import sys, fenceline; fenceline.Client(sys.argv[1], 0).submit(b'last words')"
    subprocess.run([sys.executable, "-c", program, running_cluster], check=True, timeout=30)
    assert read_payloads(running_cluster, from_slot) == [b"last words"]


@pytest.mark.parametrize("prelude", ["import fenceline", "import threading"])
def test_exit_handler_delivers_its_orders_silently(running_cluster: Path, prelude: str) -> None:
    from_slot = read_next_slot(running_cluster)
    program = (
        f"import atexit, sys; {prelude}\n"
        "@atexit.register\n"
        "def cancel_orders():\n"
        "    import fenceline\n"
        "    global client\n"
        "    client = fenceline.Client(sys.argv[1], 0)\n"
        "    for _ in range(20): client.submit(b'cancel')"
    )
    command = [sys.executable, "-c", program, str(running_cluster)]
    assert subprocess.run(command, capture_output=True, check=True, timeout=60).stderr == b""
    assert read_payloads(running_cluster, from_slot) == [b"cancel"] * 20


def test_exit_waits_no_longer_than_the_timeout_of_the_client(stopped_cluster: Path) -> None:
    program = "import sys, fenceline as f; f.Client(sys.argv[1], 0, timeout=0.2).submit(b'a', 1e6)"
    subprocess.run([sys.executable, "-c", program, stopped_cluster], check=True, timeout=30)


def test_program_ends_although_its_client_has_no_timeout(stopped_cluster: Path) -> None:
    program = "import sys, fenceline as f; f.Client(sys.argv[1], 0, timeout=1e999).submit(b'a')"
    subprocess.run([sys.executable, "-c", program, stopped_cluster], check=True, timeout=30)


def test_with_block_delivers_its_orders(running_cluster: Path) -> None:
    async def submit_asynchronously() -> None:
        async with AsyncClient(running_cluster, 1, on_outcome=outcomes.append) as async_client:
            await async_client.submit(bytearray(b"asyncio"))

    outcomes: list[OrderOutcome] = []
    from_slot = read_next_slot(running_cluster)
    with Client(running_cluster, 0, on_outcome=outcomes.append) as client:
        client.submit(memoryview(b"blocking"))
    asyncio.run(submit_asynchronously())
    assert [outcome.slot for outcome in outcomes] == [from_slot, from_slot + 1]
    assert read_payloads(running_cluster, from_slot) == [b"blocking", b"asyncio"]


def test_with_block_reports_an_order_without_an_outcome(stopped_cluster: Path) -> None:
    client = Client(stopped_cluster, 0, timeout=0.1)
    client.submit(b"a", timeout=600)
    with pytest.raises(FencelineError, match="1 pending orders") as raised:
        client.__exit__(None)
    assert raised.value.code is ErrorCode.TIMEOUT


def test_exit_logs_the_orders_without_an_outcome(stopped_cluster: Path) -> None:
    program = (
        "import atexit, sys\n"
        "atexit.register(lambda: client.submit(b'a', 1e6))\n"
        "import fenceline\n"
        "client = fenceline.Client(sys.argv[1], 0, timeout=0.2)"
    )
    command = [sys.executable, "-c", program, str(stopped_cluster)]
    errors = subprocess.run(command, capture_output=True, check=True, timeout=30).stderr
    assert errors.count(b"1 orders that have no final outcome") == 1


def test_close_dispatches_the_outcomes_of_the_background_thread(running_cluster: Path) -> None:
    outcomes: list[OrderOutcome] = []
    client = Client(running_cluster, 0, on_outcome=outcomes.append)
    client.submit(b"a")
    while client._get_native().get_pending_count() > 0:
        time.sleep(0.01)
    assert outcomes == []
    client.close()
    assert [outcome.status for outcome in outcomes] == [OrderStatus.COMMITTED]


@pytest.mark.parametrize("should_poll", [False, True])
def test_pending_count_reaches_zero_after_the_last_callback(
    running_cluster: Path, should_poll: bool
) -> None:
    outcomes: list[OrderOutcome] = []
    with Client(running_cluster, 0, on_outcome=outcomes.append) as client:
        client.submit(b"a")
        while client._get_native().get_pending_count() > 0:
            time.sleep(0.01)
        deadline = time.monotonic() + 30
        while client.pending_count > 0:
            assert time.monotonic() < deadline
            if should_poll:
                client.poll(0.01)
            else:
                time.sleep(0.01)
        assert [outcome.status for outcome in outcomes] == [OrderStatus.COMMITTED]
