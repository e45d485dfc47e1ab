"""Subscribers to the decrypted total order, blocking and asyncio."""

import weakref
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import AsyncIterator, Iterator
from os import PathLike
from typing import Self

from fenceline import _native
from fenceline._drivers import AsyncDriver, BlockingDriver
from fenceline.errors import ErrorCode, FencelineError, create_timeout_error
from fenceline.records import DeliveredOrder, SessionEvent

# For `generation`, if the application holds no state from earlier slots.
CURRENT_GENERATION = 2**64 - 1


class _SubscriberBase(ABC):
    """Owns the native subscriber and buffers a bounded run of its events."""

    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        from_slot: int = 1,
        *,
        generation: int = 0,
        should_follow: bool = True,
        timeout: float | None = None,
    ) -> None:
        """Loads the stream key from `cluster_directory`, without waiting for the cluster.

        Without `should_follow`, the stream ends once it has passed every order that was
        acknowledged before this call. Iteration raises TIMEOUT after `timeout` without an event.

        `generation` is the value of get_generation that was saved with slot `from_slot` - 1.
        Iteration raises HISTORY_CHANGED if a restore has abandoned that slot or a delivered one.
        """
        poller = _native.Poller()
        self._native_subscriber: _native.Subscriber | None = _native.Subscriber(
            poller, cluster_directory, from_slot, should_follow, generation
        )
        # The driver owns the poller, so that close can release it.
        self._poller = weakref.proxy(poller)
        self._timeout = timeout
        self._events: deque[DeliveredOrder | SessionEvent] = deque()
        self._start_driver(poller)

    def get_generation(self) -> int | None:
        """Returns the history generation, or None before the cluster has confirmed the position."""
        return self._get_native().get_generation()

    @abstractmethod
    def _start_driver(self, poller: _native.Poller) -> None:
        """Arranges for `poller` to be polled."""

    def _get_native(self) -> _native.Subscriber:
        if self._native_subscriber is None:
            raise FencelineError(ErrorCode.INVALID_ARGUMENT, "the subscriber is closed")
        self._poller.validate_process()
        return self._native_subscriber

    def _take_event(self) -> DeliveredOrder | SessionEvent:
        if self._native_subscriber is not None:
            self._poller.validate_process()
        return self._events.popleft()

    def _can_refill(self) -> bool:
        native = self._get_native()
        return native.has_events() or native.is_finished or native.error is not None

    def _refill_events(self) -> bool:
        """Runs after waiting for _can_refill. Returns False at the end of the stream."""
        native = self._get_native()
        self._events.extend(
            DeliveredOrder._make(fields) if is_order else SessionEvent._make(fields)
            for is_order, fields in native.take_events()
        )
        if self._events or native.is_finished:
            return bool(self._events)
        if native.error is not None:
            raise FencelineError(*native.error)
        raise create_timeout_error("event", self._timeout, native.describe_connection_error())


class Subscriber(_SubscriberBase):
    """Reads the stream from the memory nodes. A new iterator continues where the last stopped."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def iterate_events(self) -> Iterator[DeliveredOrder | SessionEvent]:
        """Yields every slot and every session event, in order."""
        while True:
            while self._events:
                yield self._take_event()
            self._driver.wait_until(self._can_refill, self._timeout)
            if not self._refill_events():
                return

    def iterate_orders(self) -> Iterator[DeliveredOrder]:
        """Yields every slot, in order."""
        return (event for event in self.iterate_events() if isinstance(event, DeliveredOrder))

    def close(self) -> None:
        """Drops the connections."""
        self._native_subscriber = None

    def _start_driver(self, poller: _native.Poller) -> None:
        self._driver = BlockingDriver(poller, lambda: None)


class AsyncSubscriber(_SubscriberBase):
    """Subscriber for asyncio. Construct it on the running event loop; one task iterates it."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    async def iterate_events(self) -> AsyncIterator[DeliveredOrder | SessionEvent]:
        """Yields every slot and every session event, in order."""
        while True:
            while self._events:
                yield self._take_event()
            await self._driver.wait_until(self._can_refill, self._timeout)
            if not self._refill_events():
                return

    def iterate_orders(self) -> AsyncIterator[DeliveredOrder]:
        """Yields every slot, in order."""
        return (event async for event in self.iterate_events() if isinstance(event, DeliveredOrder))

    def close(self) -> None:
        """Drops the connections. A waiting iteration raises."""
        self._driver.close()
        self._native_subscriber = None

    def _start_driver(self, poller: _native.Poller) -> None:
        self._driver = AsyncDriver(poller)
