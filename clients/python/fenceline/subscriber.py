"""Subscribers to the decrypted total order, blocking and asyncio."""

import os
import weakref
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import AsyncIterator, Iterator
from os import PathLike
from typing import Any, Literal, Self

from fenceline import _native
from fenceline._cluster_cache import load_cluster
from fenceline._drivers import AsyncDriver, BlockingDriver
from fenceline._weak_cache import WeakCache
from fenceline.errors import ErrorCode, FencelineError, create_timeout_error
from fenceline.records import DeliveredOrder, SessionEvent, StreamPosition

# For `generation`, if the application holds no state from earlier slots.
CURRENT_GENERATION = 2**64 - 1
# The default: the slot before `from_slot` must be equal in all generations.
_UNKNOWN_GENERATION = 2**64 - 2

# The `events` of each subscriber, by their identity.
_event_queues = WeakCache[int, deque[Any]]()


def _discard_inherited_events() -> None:
    """Makes the iterators of a forked child raise at once, without a test for each event."""
    for events in _event_queues.list_values():
        events.clear()


os.register_at_fork(after_in_child=_discard_inherited_events)


class _SubscriberBase(ABC):
    """Owns the native subscriber and buffers a bounded run of its events."""

    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        from_slot: int = 1,
        *,
        position: StreamPosition | str | None = None,
        name: str = "",
        generation: int = _UNKNOWN_GENERATION,
        delivered_batch_count: int | None = None,
        last_event_batch: int | None = None,
        batch_event_count: int = 0,
        can_omit_leading_session_events: bool = False,
        should_follow: bool = True,
        source: Literal["memory-nodes", "mirrors"] = "memory-nodes",
        preferred_mirror_id: int | None = None,
        is_matching_engine: bool = False,
        timeout: float | None = None,
        state_directory: str | PathLike[str] | None = None,
    ) -> None:
        """Loads its key file from `cluster_directory`, without waiting for the cluster.

        `name` selects keys/subscriber-NAME.key; the default is the shared key, keys/subscriber.key.
        Iteration raises UNAUTHORIZED once the operator has revoked that key.

        Without `should_follow`, the stream ends once it has passed every order that was
        acknowledged before this call. Iteration raises TIMEOUT after `timeout` without an event.

        `generation` is the value of get_generation that was saved with slot `from_slot` - 1.
        Iteration raises HISTORY_CHANGED if a restore has abandoned that slot or a delivered one.
        `position` is a value of get_position or its text. It replaces `from_slot`, `generation`
        and the three arguments after it, which are its fields.
        With `can_omit_leading_session_events`, iterate_events starts at a retained `from_slot` even
        if retention has removed session events that precede it.

        With the `source` "mirrors", it follows one mirror at a time, starting with
        `preferred_mirror_id` or a random one, and puts no load on the nodes that commit.
        With `is_matching_engine`, the memory nodes send every batch at once.
        `state_directory` records the history generation if `cluster_directory` is read-only.
        """
        if source not in ("memory-nodes", "mirrors"):
            raise ValueError(f"source is {source!r}; pass 'memory-nodes' or 'mirrors'")
        start = (from_slot, generation, delivered_batch_count, last_event_batch, batch_event_count)
        if position is not None:
            if start != (1, _UNKNOWN_GENERATION, None, None, 0):
                raise ValueError("position replaces from_slot and generation; pass it or them")
            start = _native.parse_position(str(position))
        # It keeps the cluster in the cache.
        self._cluster = load_cluster(cluster_directory, state_directory)
        poller = _native.Poller()
        self._native_subscriber: _native.Subscriber | None = _native.Subscriber(
            poller,
            self._cluster.native,
            start,
            should_follow,
            source == "mirrors",
            preferred_mirror_id,
            is_matching_engine,
            name,
            can_omit_leading_session_events,
        )
        # The driver owns the poller, so that close can release it.
        self._poller = weakref.ref(poller)
        self._timeout = timeout
        self._events = self._native_subscriber.events
        _event_queues.set_value(id(self._events), self._events)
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
        return self._iterate_stream(yields_session_events=True)

    def iterate_orders(self) -> Iterator[DeliveredOrder]:
        """Yields every slot, in order."""
        return self._iterate_stream(yields_session_events=False)

    def close(self) -> None:
        """Drops the connections."""
        self._close_native()

    def _start_driver(self, poller: _native.Poller) -> None:
        self._driver = BlockingDriver(poller, lambda: None, lambda: False)

    def _iterate_stream(self, yields_session_events: bool) -> Iterator[Any]:
        self._start_iteration(yields_session_events)
        events = self._events
        while True:
            while events:
                event = events[0]
                is_yielded = yields_session_events or type(event) is DeliveredOrder
                # A signal handler can raise in any call, so none lies between here and the yield.
                del events[0]
                if is_yielded:
                    yield event
            self._get_native().resume_delivery()
            self._driver.wait_until(self._has_progressed, self._timeout)
            if not self._has_more_events(yields_session_events):
                return


class AsyncSubscriber(_SubscriberBase):
    """Subscriber for asyncio. Construct it on the running event loop; one task iterates it."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def iterate_events(self) -> AsyncIterator[DeliveredOrder | SessionEvent]:
        """Yields every slot and every session event, in order."""
        return self._iterate_stream(yields_session_events=True)

    def iterate_orders(self) -> AsyncIterator[DeliveredOrder]:
        """Yields every slot, in order."""
        return self._iterate_stream(yields_session_events=False)

    def close(self) -> None:
        """Drops the connections. A waiting iteration raises."""
        self._driver.close()
        self._close_native()

    def _start_driver(self, poller: _native.Poller) -> None:
        self._driver = AsyncDriver(poller)

    async def _iterate_stream(self, yields_session_events: bool) -> AsyncIterator[Any]:
        self._start_iteration(yields_session_events)
        events = self._events
        while True:
            while events:
                event = events[0]
                is_yielded = yields_session_events or type(event) is DeliveredOrder
                # A signal handler can raise in any call, so none lies between here and the yield.
                del events[0]
                if is_yielded:
                    yield event
            self._get_native().resume_delivery()
            await self._driver.wait_until(self._has_progressed, self._timeout)
            if not self._has_more_events(yields_session_events):
                return
