"""The engine library, and positions. An engine reads the whole log, so it has its own cluster."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import create_cluster

from fenceline import (
    Client,
    DeliveredOrder,
    Engine,
    EngineApplication,
    EngineOutput,
    ErrorCode,
    FencelineError,
    SessionEvent,
    Subscriber,
    TimerEvent,
)

ENGINE_ID = 9
PAYLOADS = [b"a", b"b", b"c"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Its log starts with a session that submits PAYLOADS."""
    with create_cluster(tmp_path_factory.mktemp("engine")) as directory:
        with subprocess.Popen(["fenceline", "dev", directory]) as process:
            try:
                with Client(directory, 1) as client:
                    client.commit_all(PAYLOADS)
                    client.close_session()
                yield directory
            finally:
                process.terminate()


class Recorder(EngineApplication):
    """Echoes each order, and reports 10 ms of log time after the last one."""

    def __init__(self, on_order: Callable[[EngineOutput], object] = lambda output: None) -> None:
        self.events: list[str] = []
        self.on_order = on_order

    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        self.events.append(order.payload.decode())
        self.on_order(output)
        output.send_message(order.client_id, order.payload)
        output.set_timer(7, order.timestamp_ns + 10_000_000)
        if order.payload != PAYLOADS[-1]:
            output.cancel_timer(7)

    def apply_session_event(self, event: SessionEvent, output: EngineOutput) -> None:
        self.events.append(f"{event.client_id} {event.is_open}")

    def apply_timer(self, timer: TimerEvent, output: EngineOutput) -> None:
        output.send_message(1, memoryview(b"a timer %d" % timer.timer_id)[2:])

    def save_state(self) -> bytes:
        return json.dumps(self.events).encode()

    def load_state(self, state: bytes) -> None:
        self.events = json.loads(state)


def poll_until(engine: Engine, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        engine.poll(0.1)


def test_second_copy_takes_over_and_publishes_each_message_once(
    cluster: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with Engine(cluster, Recorder(), client_id=ENGINE_ID) as first:
        poll_until(first, lambda: first.get_status().published_count == 4)
        with Client(cluster, 1) as client:
            client.commit(b"d")
        with Engine(cluster, Recorder(), client_id=ENGINE_ID) as second:
            poll_until(second, lambda: second.get_status().published_count == 5)

            def has_same_point() -> bool:
                second.poll()
                return first.get_status()[1:4] == second.get_status()[1:4]

            poll_until(first, lambda: not first.get_status().is_publisher)
            poll_until(first, has_same_point)
            assert first.compute_digest() == second.compute_digest()
    with Subscriber(cluster, should_follow=False) as subscriber:
        messages = [order.message for order in subscriber.iterate_orders() if order.message]
    assert [message.payload for message in messages] == [*PAYLOADS, b"timer 7", b"d"]
    assert [message.order_number for message in messages] == [1, 2, 3, 4, 5]
    assert "publishing after message 4" in caplog.text


def test_restart_continues_from_the_snapshot(cluster: Path, tmp_path: Path) -> None:
    with Engine(cluster, Recorder(), snapshot_path=tmp_path / "book", last_slot=2) as engine:
        engine.run()
    application = Recorder()
    with Engine(cluster, application, snapshot_path=tmp_path / "book", last_slot=3) as engine:
        summary = engine.run()
    assert application.events == ["1 True", "a", "b", "c"]
    assert summary.status[:2] == (3, 3)
    assert summary.digest == Engine(cluster, Recorder(), last_slot=3).run().digest


def test_signal_stops_the_run_between_events(cluster: Path) -> None:
    handler = signal.getsignal(signal.SIGINT)
    application = Recorder(lambda output: os.kill(os.getpid(), signal.SIGINT))
    assert Engine(cluster, application).run().status.last_slot >= 1
    assert signal.getsignal(signal.SIGINT) is handler


def test_exception_stops_the_engine_without_a_snapshot(cluster: Path, tmp_path: Path) -> None:
    application = Recorder(lambda output: 1 / 0)
    with Engine(cluster, application, snapshot_path=tmp_path / "book") as engine:
        with pytest.raises(ZeroDivisionError):
            engine.run()
        with pytest.raises(FencelineError, match="has raised an exception"):
            engine.stop()
    assert application.events == ["1 True", "a"]
    assert not (tmp_path / "book").exists()


def test_misuse_raises(cluster: Path) -> None:
    outputs: list[EngineOutput] = []
    Engine(cluster, Recorder(outputs.append), last_slot=1).run()
    with pytest.raises(FencelineError, match="valid only while"):
        outputs[0].send_message(1, b"late")
    engine: Engine = Engine(cluster, Recorder(lambda output: engine.close()))
    with pytest.raises(FencelineError, match="is in use"):
        engine.run()
    engine.close()
    with pytest.raises(FencelineError, match="is closed"):
        engine.poll()


@pytest.mark.parametrize(
    "arguments, text",
    [((1, "text"), "bytes-like"), (("1", b"x"), "recipient_id is"), ((1,), "2 arguments")],
)
def test_invalid_argument_raises(cluster: Path, arguments: tuple[Any, ...], text: str) -> None:
    with pytest.raises(TypeError, match=text):
        Engine(cluster, Recorder(lambda output: output.send_message(*arguments))).run()


def test_out_of_range_ints_do_not_raise(cluster: Path) -> None:
    results: list[bool] = []

    def use_large_ints(output: EngineOutput) -> None:
        output.set_timer(8, 1 << 70)
        results.extend(output.send_message(recipient, b"x") for recipient in (-1, 1 << 32, 1 << 70))

    with Engine(cluster, Recorder(use_large_ints), last_slot=1) as engine:
        engine.run()
    assert results == [False] * 3


def test_invalid_start_is_refused(cluster: Path, stopped_cluster: Path, tmp_path: Path) -> None:
    path = tmp_path / "book"
    with Engine(cluster, Recorder(), snapshot_path=path, last_slot=1) as engine:
        engine.run()
    with pytest.raises(FencelineError, match="belongs to cluster"):
        Engine(stopped_cluster, Recorder(), snapshot_path=path)
    with pytest.raises(FencelineError, match="lacks the unpublished messages"):
        Engine(cluster, Recorder(), snapshot_path=path, client_id=ENGINE_ID)
    with pytest.raises(FencelineError, match="client-99.key"):
        Engine(cluster, Recorder(), client_id=99)
    with pytest.raises(FencelineError, match="subscriber-absent.key"):
        Engine(cluster, Recorder(), subscriber_name="absent")
    with pytest.raises(FencelineError, match="takeover_timeout is 0"):
        Engine(cluster, Recorder(), takeover_timeout=0)


def test_tail_and_subscriber_share_the_text_of_a_position(cluster: Path) -> None:
    command = ["fenceline", "tail", f"--cluster={cluster}", "--to=2", "--print-positions"]
    text = subprocess.check_output(command, text=True).split()[-1]
    with Subscriber(cluster, position=text) as subscriber:
        events = subscriber.iterate_events()
        assert next(events)[0] == 3
        position = subscriber.get_position()
        close_event = next(events)
    with Subscriber(cluster, position=str(position)) as subscriber:
        assert next(subscriber.iterate_events()) == close_event
    with pytest.raises(ValueError, match="position replaces"):
        Subscriber(cluster, 2, position=position)
    with pytest.raises(FencelineError) as error:
        Subscriber(cluster, position="2")
    assert error.value.code == ErrorCode.INVALID_ARGUMENT
