"""A matching engine's snapshots, timers, publishing and takeover. See docs/guides/engine.md."""

import logging
import os
import signal
import threading
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from os import PathLike
from typing import Any, NamedTuple, Self

from fenceline import _native
from fenceline._cluster_cache import load_cluster
from fenceline._native import EngineOutput as EngineOutput
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import DeliveredOrder, SessionEvent, TimerEvent

_logger = logging.getLogger(__name__)
# The longest delay between a signal and its effect.
_POLL_TIMEOUT = 0.1


class EngineApplication(ABC):
    """A deterministic state machine: its state and output depend only on its events.

    It reads no clock, file or random source, and iterates no `set`. An exception stops the engine
    without a snapshot, and `Engine.poll` raises it.
    """

    @abstractmethod
    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        """Runs for every slot that is not void."""

    def apply_session_event(self, event: SessionEvent, output: EngineOutput) -> None:
        """Runs when a session opens or closes."""

    def apply_timer(self, timer: TimerEvent, output: EngineOutput) -> None:
        """Runs when the log's time reaches a deadline of `output.set_timer`."""

    @abstractmethod
    def save_state(self) -> bytes:
        """Encodes the whole state. Equal states must give equal bytes, which `pickle` does not."""

    @abstractmethod
    def load_state(self, state: bytes) -> None:
        """Replaces the whole state. It also runs after events, when a restore abandons them."""

    def flush_effects(self) -> None:
        """Completes side effects, before messages are published and before each snapshot."""


class EngineStatus(NamedTuple):
    """`trailing_event_count` counts the session events and timers after `last_slot`."""

    first_slot: int
    last_slot: int
    trailing_event_count: int
    published_count: int
    unpublished_count: int
    is_publisher: bool
    rollback_count: int


class EngineSummary(NamedTuple):
    """The end of a run."""

    status: EngineStatus
    digest: str


class Engine:
    """One copy of an engine. It logs to the `logging` logger "fenceline.engine"."""

    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        application: EngineApplication,
        *,
        client_id: int | None = None,
        subscriber_name: str = "",
        snapshot_path: str | PathLike[str] | None = None,
        snapshot_period: float = 30.0,
        snapshot_slot_interval: int = 0,
        takeover_timeout: float = 0.2,
        last_slot: int | None = None,
        max_unpublished_bytes: int = 1 << 30,
        divergence_end_slot: int = 0,
        state_directory: str | PathLike[str] | None = None,
    ) -> None:
        """Loads the keys, without waiting for the cluster. The options are those of C++.

        `application` must be in its state before slot 1. All copies share `client_id`, and each
        has its own `snapshot_path`.
        """
        # It keeps the cluster in the cache.
        self._cluster = load_cluster(cluster_directory, state_directory)
        self._native_engine: _native.Engine | None = _native.Engine(
            self._cluster.native,
            application,
            client_id=client_id,
            subscriber_name=subscriber_name,
            snapshot_path=snapshot_path,
            snapshot_period=snapshot_period,
            snapshot_slot_interval=snapshot_slot_interval,
            takeover_timeout=takeover_timeout,
            last_slot=last_slot,
            max_unpublished_bytes=max_unpublished_bytes,
            divergence_end_slot=divergence_end_slot,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def run(self) -> EngineSummary:
        """Polls until `last_slot`, or on the main thread SIGINT or SIGTERM, and then stops."""
        with _record_stop_signals() as signal_numbers:
            while not signal_numbers and not self.is_finished():
                self.poll(_POLL_TIMEOUT)
            self.stop()
        return EngineSummary(self.get_status(), self.compute_digest())

    def poll(self, timeout: float = 0.0) -> None:
        """Waits at most `timeout` for events and applies one round of them. An error is final."""
        try:
            self._get_native().poll(timeout)
        finally:
            self._write_log()

    def stop(self) -> None:
        """Closes the session, so that a standby takes over at once, and saves a snapshot."""
        try:
            self._get_native().stop()
        finally:
            self._write_log()

    def close(self) -> None:
        """Releases the connections and the snapshot path. Without `stop`, that is like a crash."""
        if self._native_engine is not None:
            self._native_engine.close()
            self._native_engine = None

    def is_finished(self) -> bool:
        """Returns True after `last_slot`, and after `stop`."""
        return self._get_native().is_finished()

    def get_status(self) -> EngineStatus:
        """Returns the position, the counts of messages and the role."""
        return EngineStatus._make(self._get_native().get_status())

    def compute_digest(self) -> str:
        """Returns a hash that all copies share at one `last_slot` and `trailing_event_count`."""
        return self._get_native().compute_digest()

    def _get_native(self) -> _native.Engine:
        if self._native_engine is None:
            raise FencelineError(ErrorCode.INVALID_ARGUMENT, "the engine is closed")
        return self._native_engine

    def _write_log(self) -> None:
        if self._native_engine is not None:
            for line in self._native_engine.take_log_lines():
                _logger.warning("%s", os.fsdecode(line))


@contextmanager
def _record_stop_signals() -> Iterator[list[int]]:
    """Yields a list that collects SIGINT and SIGTERM, which would otherwise interrupt an event."""
    signal_numbers: list[int] = []
    previous_handlers: dict[int, Any] = {}
    try:
        if threading.current_thread() is threading.main_thread():
            for signal_number in (signal.SIGINT, signal.SIGTERM):
                previous_handlers[signal_number] = signal.signal(
                    signal_number, lambda number, _: signal_numbers.append(number)
                )
        yield signal_numbers
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, signal.SIG_DFL if handler is None else handler)
