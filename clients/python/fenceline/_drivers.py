"""The two ways to run a native poller: on the calling thread, or on an asyncio event loop."""

import asyncio
import itertools
import math
import select
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from fenceline import _native
from fenceline.errors import FencelineError

# Keeps an infinite timeout within the range of the system's wait calls.
MAX_SLEEP_SECONDS = 60.0
# A signal handler that calls the client can consume the event for which the interrupted call waits,
# or start a timer. The interpreter then resumes that wait, which this limits.
MAX_BLOCKING_SLEEP_SECONDS = 0.1


def wait_for_poller(poller: _native.Poller, timeout: float) -> None:
    """Waits at most `timeout` until `poller` has events."""
    # A signal handler runs inside `selector.poll`, which refuses a nested call on the same object.
    selector = select.poll()
    selector.register(poller.get_descriptor(), select.POLLIN)
    selector.poll(1000 * timeout)


class BlockingDriver:
    """Polls during wait_until only. `dispatch_events` runs after each poll.

    A poll does not wait while `has_undispatched_events` returns True. Both methods hold `lock`, so
    a BackgroundPoller cannot consume the event for which they wait.
    """

    def __init__(
        self,
        poller: _native.Poller,
        dispatch_events: Callable[[], None],
        has_undispatched_events: Callable[[], bool],
    ) -> None:
        self.lock = threading.RLock()
        self._poller = poller
        self._dispatch_events = dispatch_events
        self._has_undispatched_events = has_undispatched_events

    def poll(self, timeout: float = 0.0) -> None:
        """Waits at most `timeout` for events and handles one round of them."""
        self._poller.validate_process()  # A forked child can inherit an acquired lock.
        with self.lock:
            if timeout > 0 and not self._has_undispatched_events():
                timeout = min(timeout, self._poller.get_timeout(), MAX_BLOCKING_SLEEP_SECONDS)
                wait_for_poller(self._poller, timeout)
            self._poller.poll()
            self._dispatch_events()

    def wait_until(self, condition: Callable[[], object], timeout: float | None = None) -> bool:
        """Polls until `condition` holds. Returns False if `timeout` passes first."""
        if condition():
            return True
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        self._poller.validate_process()
        with self.lock:
            while not condition():
                remaining_seconds = deadline - time.monotonic()
                self.poll(remaining_seconds)
                if remaining_seconds <= 0:
                    return bool(condition())
        return True


async def wait_for_condition(
    change: asyncio.Event, condition: Callable[[], object], timeout: float | None
) -> bool:
    """Tests `condition` whenever `change` is set. Returns False if `timeout` passes first."""
    try:
        async with asyncio.timeout(timeout):
            while not condition():
                await change.wait()
    except TimeoutError:
        return False
    return True


class AsyncDriver:
    """Polls on the running event loop until close.

    After each poll it runs the dispatchers whose keys are in `due_keys`, so an idle client costs
    nothing.
    """

    def __init__(self, poller: _native.Poller) -> None:
        self._poller: _native.Poller | None = poller
        self.due_keys: set[int] = set()
        self._dispatchers: dict[int, Callable[[], None]] = {}
        self._keys = itertools.count()
        self._loop = asyncio.get_running_loop()
        self._polled = asyncio.Event()
        self._is_poll_requested = True
        self._next_poll = self._loop.call_soon(self._poll)
        self._loop.add_reader(poller.get_descriptor(), self._poll)

    @property
    def poller(self) -> _native.Poller | None:
        """The poller, or None after close."""
        return self._poller

    def add_dispatcher(self, dispatch_events: Callable[[], None]) -> int:
        """Returns the key of `dispatch_events`."""
        key = next(self._keys)
        self._dispatchers[key] = dispatch_events
        return key

    def remove_dispatcher(self, key: int) -> None:
        """Undoes add_dispatcher. Removing the last one closes the driver."""
        self._dispatchers.pop(key, None)
        if not self._dispatchers:
            self.close()
        else:
            self.request_poll()

    def request_poll(self) -> None:
        """Polls once the running tasks yield, so that their submissions leave as one batch."""
        if not self._is_poll_requested and not self._loop.is_closed():
            self._is_poll_requested = True
            self._next_poll.cancel()
            self._next_poll = self._loop.call_soon(self._poll)

    async def wait_until(
        self, condition: Callable[[], object], timeout: float | None = None
    ) -> bool:
        """Waits until `condition` holds. Returns False if `timeout` passes first."""
        self.request_poll()
        return await wait_for_condition(self._polled, condition, timeout)

    def close(self) -> None:
        """Stops polling and wakes all waiters."""
        if self._poller is not None:
            # A forked child shares the event loop's epoll instance with its parent.
            with suppress(FencelineError):
                self._poller.validate_process()
                self._loop.remove_reader(self._poller.get_descriptor())
            self._next_poll.cancel()
            self._poller = None
            self._polled.set()

    def _poll(self) -> None:
        if self._poller is None:
            return
        self._next_poll.cancel()
        self._is_poll_requested = False
        self._poller.poll()
        delay = min(self._poller.get_timeout(), MAX_SLEEP_SECONDS)
        self._next_poll = self._loop.call_later(delay, self._poll)
        self._polled.set()
        self._polled.clear()
        for key in tuple(self.due_keys):
            # One client's callback may close another client, or raise.
            try:
                if dispatch_events := self._dispatchers.get(key):
                    dispatch_events()
                self.due_keys.discard(key)
            except (Exception, asyncio.CancelledError) as error:
                self.request_poll()  # For the outcomes after the one whose callback raised.
                self._loop.call_exception_handler(
                    {"message": "on_outcome raised an exception", "exception": error}
                )
