"""Subscribers to the decrypted total order, blocking and asyncio."""

import weakref
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Iterator
from os import PathLike
from typing import Any, Self, TypeVar

from fenceline import _native
from fenceline._cluster_cache import load_cluster
from fenceline._drivers import AsyncDriver, BlockingDriver
from fenceline.errors import ErrorCode, FencelineError, create_timeout_error
from fenceline.records import (
    AddressedMessage,
    DeliveredOrder,
    SessionCloseCause,
    SessionEvent,
    StreamPosition,
)

# For `generation`, if the application holds no state from earlier slots.
CURRENT_GENERATION = 2**64 - 1
# The default: the slot before `from_slot` must be equal in all generations.
_UNKNOWN_GENERATION = 2**64 - 2

_Event = TypeVar("_Event")


def _convert_order(is_order: bool, fields: tuple[Any, ...]) -> DeliveredOrder | None:
    """Returns None for a session event."""
    if not is_order:
        return None
    order = DeliveredOrder._make(fields)
    return order._replace(message=AddressedMessage._make(order.message)) if order.message else order


def _convert_event(is_order: bool, fields: tuple[Any, ...]) -> DeliveredOrder | SessionEvent:
    if order := _convert_order(is_order, fields):
        return order
    event = SessionEvent._make(fields)
    return event._replace(cause=SessionCloseCause(event.cause)) if event.cause else event


class _SubscriberBase(ABC):
    """Owns the native subscriber and buffers a bounded run of its events."""

    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        from_slot: int = 1,
        *,
        generation: int = _UNKNOWN_GENERATION,
        delivered_batch_count: int | None = None,
        last_event_batch: int | None = None,
        should_follow: bool = True,
        timeout: float | None = None,
    ) -> None:
        """Loads the stream key from `cluster_directory`, without waiting for the cluster.

        Without `should_follow`, the stream ends once it has passed every order that was
        acknowledged before this call. Iteration raises TIMEOUT after `timeout` without an event.

        `generation` is the value of get_generation that was saved with slot `from_slot` - 1.
        Iteration raises HISTORY_CHANGED if a restore has abandoned that slot or a delivered one.
        `delivered_batch_count` and `last_event_batch` come from get_position.
        """
        # It keeps the cluster in the cache.
        self._cluster = load_cluster(cluster_directory)
        poller = _native.Poller()
        self._native_subscriber: _native.Subscriber | None = _native.Subscriber(
            poller,
            self._cluster,
            from_slot,
            should_follow,
            generation,
            delivered_batch_count,
            last_event_batch,
        )
        # The driver owns the poller, so that close can release it.
        self._poller = weakref.ref(poller)
        self._timeout = timeout
        self._events = self._native_subscriber.events
        self._start_driver(poller)

    def get_generation(self) -> int | None:
        """Returns the history generation, or None before the cluster has confirmed the position."""
        return self._get_native().get_generation()

    def get_position(self) -> StreamPosition:
        """Returns the position after the last yielded event. It advances in a quiet log too."""
        return StreamPosition._make(self._get_native().get_position())

    @abstractmethod
    def _start_driver(self, poller: _native.Poller) -> None:
        """Arranges for `poller` to be polled."""

    def _get_native(self) -> _native.Subscriber:
        if self._native_subscriber is None:
            raise FencelineError(ErrorCode.INVALID_ARGUMENT, "the subscriber is closed")
        self._get_poller().validate_process()
        return self._native_subscriber

    def _close_native(self) -> None:
        native, self._native_subscriber = self._native_subscriber, None
        if native is not None:
            native.close()

    def _start_iteration(self, yields_session_events: bool) -> None:
        if self._native_subscriber is not None:
            self._native_subscriber.start_iteration(yields_session_events)

    def _get_poller(self) -> _native.Poller:
        poller = self._poller()
        assert poller is not None
        return poller

    def _peek_event(self) -> tuple[bool, tuple[Any, ...]]:
        """The caller deletes the event directly before it yields it.

        No call may lie between these two steps, because a signal handler can raise in any call.
        """
        if self._native_subscriber is not None:
            self._get_poller().validate_process()
        return self._events[0]

    def _has_progressed(self) -> bool:
        native = self._get_native()
        return bool(self._events) or native.is_finished or native.error is not None

    def _has_more_events(self, yields_session_events: bool) -> bool:
        """Runs after waiting for _has_progressed. Returns False at the end of the stream."""
        native = self._get_native()
        if self._events or native.is_finished:
            return bool(self._events)
        if native.error is not None:
            error = FencelineError(*native.error)
            can_skip = error.code == ErrorCode.OUT_OF_RETENTION and not yields_session_events
            if can_skip and native.skip_removed_batches():
                return True
            raise error
        raise create_timeout_error("event", self._timeout, native.describe_connection_error())


class Subscriber(_SubscriberBase):
    """Reads the stream from the memory nodes. A new iterator continues where the last stopped."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def iterate_events(self) -> Iterator[DeliveredOrder | SessionEvent]:
        """Yields every slot and every session event, in order."""
        return self._iterate_stream(_convert_event)

    def iterate_orders(self) -> Iterator[DeliveredOrder]:
        """Yields every slot, in order."""
        return self._iterate_stream(_convert_order)

    def close(self) -> None:
        """Drops the connections."""
        self._close_native()

    def _start_driver(self, poller: _native.Poller) -> None:
        self._driver = BlockingDriver(poller, lambda: None, lambda: False)

    def _iterate_stream(self, convert: Callable[..., _Event | None]) -> Iterator[_Event]:
        self._start_iteration(convert is _convert_event)
        while True:
            while self._events:
                event = convert(*self._peek_event())
                del self._events[0]
                if event is not None:
                    yield event
            self._get_native().resume_delivery()
            self._driver.wait_until(self._has_progressed, self._timeout)
            if not self._has_more_events(convert is _convert_event):
                return


class AsyncSubscriber(_SubscriberBase):
    """Subscriber for asyncio. Construct it on the running event loop; one task iterates it."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def iterate_events(self) -> AsyncIterator[DeliveredOrder | SessionEvent]:
        """Yields every slot and every session event, in order."""
        return self._iterate_stream(_convert_event)

    def iterate_orders(self) -> AsyncIterator[DeliveredOrder]:
        """Yields every slot, in order."""
        return self._iterate_stream(_convert_order)

    def close(self) -> None:
        """Drops the connections. A waiting iteration raises."""
        self._driver.close()
        self._close_native()

    def _start_driver(self, poller: _native.Poller) -> None:
        self._driver = AsyncDriver(poller)

    async def _iterate_stream(self, convert: Callable[..., _Event | None]) -> AsyncIterator[_Event]:
        self._start_iteration(convert is _convert_event)
        while True:
            while self._events:
                event = convert(*self._peek_event())
                del self._events[0]
                if event is not None:
                    yield event
            self._get_native().resume_delivery()
            await self._driver.wait_until(self._has_progressed, self._timeout)
            if not self._has_more_events(convert is _convert_event):
                return
