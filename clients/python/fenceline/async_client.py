"""The asyncio trading client."""

import asyncio
from collections.abc import Callable, Iterable
from typing import Any, Self
from weakref import WeakValueDictionary

from fenceline import _native
from fenceline._client_base import ClientBase
from fenceline._drivers import AsyncDriver
from fenceline.records import OrderOutcome, OrderRange, SlotContent

# The driver of each event loop's clients with `should_share_links`.
_shared_drivers = WeakValueDictionary[asyncio.AbstractEventLoop, AsyncDriver]()


class AsyncClient(ClientBase):
    """Client for asyncio. Construct it on the running event loop; any task there may use it.

    Entering an `async with` block awaits wait_until_ready.
    """

    async def __aenter__(self) -> Self:
        try:
            await self.wait_until_ready()
        except BaseException:
            self.close()
            raise
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    async def wait_until_ready(self) -> int:
        """Waits for the session to open.

        Returns the number of the previous process's last delivered order, or 0 without
        `should_resume`.
        """
        await self._driver.wait_until(self._has_finished_connecting, self._timeout)
        return self._get_resumed_order_number()

    async def submit(self, payload: bytes, timeout: float | None = None) -> int:
        """Queues `payload` and returns its order number. Its outcome goes to `on_outcome`."""
        return await self._enqueue_order(payload, timeout, None)

    async def submit_message(
        self, recipient_id: int, payload: bytes, timeout: float | None = None
    ) -> int:
        """Like submit, for a message to the client `recipient_id`, such as a fill."""
        return await self._enqueue_order(payload, timeout, recipient_id)

    async def commit(self, payload: bytes, timeout: float | None = None) -> OrderOutcome:
        """Sends `payload` and waits for its outcome. Cancellation does not withdraw the order."""
        return (await self.commit_all([payload], timeout))[0]

    async def commit_all(
        self, payloads: Iterable[bytes], timeout: float | None = None
    ) -> list[OrderOutcome]:
        """Pipelines `payloads` in batches and returns their outcomes in the same order."""
        outcomes: list[OrderOutcome] = []
        progress = asyncio.Event()

        def record_outcome(outcome: OrderOutcome) -> None:
            outcomes.append(outcome)
            progress.set()

        order_count = 0
        for payload in payloads:
            self._outcome_handlers[await self.submit(payload, timeout)] = record_outcome
            order_count += 1
        self._commit_waiters.add(progress)
        try:
            while len(outcomes) < order_count:
                self._get_native()  # Raises once the client is closed.
                progress.clear()
                await progress.wait()
        finally:
            self._commit_waiters.remove(progress)
        return sorted(outcomes)

    async def flush(self, timeout: float | None = None) -> bool:
        """Waits until every order has a final outcome. Returns False if `timeout` passes first."""
        return await self._driver.wait_until(self._is_flushed, timeout)

    async def read_slot(self, slot: int) -> SlotContent:
        """Reads `slot`. Raises NOT_FOUND if it is not yet assigned."""
        fields = await self._read(lambda request: self._get_native().read_slot(request, slot))
        return SlotContent(*fields)

    async def read_latest_slot(self) -> int:
        """Returns the highest assigned slot, or 0."""
        return int(await self._read(self._get_native().read_latest_slot))

    async def read_order_history(self, first_order_number: int = 1) -> list[OrderRange]:
        """Returns the slots of this client's delivered orders from `first_order_number` on."""
        rows = await self._read(
            lambda request: self._get_native().read_order_history(request, first_order_number)
        )
        return [OrderRange(*row) for row in rows]

    async def close_session(self) -> bool:
        """Ends the session after the pending orders. Returns False if that times out."""
        self._get_native().close_session()
        return await self._driver.wait_until(self._has_session_ended, self._timeout)

    async def abort_session(self) -> bool:
        """Like close_session, but refuses the orders that are not in flight."""
        self._get_native().abort_session()
        return await self.close_session()

    def close(self) -> None:
        """Drops the connections. Waiting calls raise, and pending orders may still commit."""
        self._driver.remove_dispatcher(self._dispatch_events)
        self._native_client = None
        for waiter in self._commit_waiters:
            waiter.set()

    def _get_shared_poller(self) -> _native.Poller:
        driver = _shared_drivers.get(asyncio.get_running_loop())
        return driver.poller if driver and driver.poller else _native.Poller()

    def _start_driver(self, poller: _native.Poller) -> None:
        loop = asyncio.get_running_loop()
        driver = _shared_drivers.get(loop)
        self._driver = driver if driver and driver.poller is poller else AsyncDriver(poller)
        self._driver.add_dispatcher(self._dispatch_events)
        if self._should_share_links:
            _shared_drivers[loop] = self._driver
        self._submit_lock = asyncio.Lock()
        self._commit_waiters: set[asyncio.Event] = set()

    async def _enqueue_order(
        self, payload: bytes, timeout: float | None, recipient_id: int | None
    ) -> int:
        # The lock is fair, so tasks that meet back-pressure submit in the order of their calls.
        async with self._submit_lock:
            while not (number := self._get_native().try_submit(payload, timeout, recipient_id)):
                has_progressed = self._make_progress_condition()
                if not await self._driver.wait_until(has_progressed, self._timeout):
                    raise self._create_back_pressure_error()
        self._driver.request_poll()
        return number

    async def _read(self, send_request: Callable[[int], None]) -> Any:
        request_id = self._start_read(send_request)
        try:
            await self._driver.wait_until(lambda: self._is_read_finished(request_id))
            return self._get_reply(request_id)
        finally:
            del self._replies[request_id]
