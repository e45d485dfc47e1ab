"""The asyncio trading client."""

import asyncio
import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from typing import Any, Self, TypeVar

from fenceline import _native
from fenceline._client_base import ClientBase
from fenceline._drivers import AsyncDriver, wait_for_condition
from fenceline._submission import Payload, Submission, annotate_exception
from fenceline._weak_cache import WeakCache
from fenceline.records import OrderOutcome, OrderRange, SlotContent, make_slot_content

# The driver of each event loop's clients. A poller has a thread, so they share one.
_shared_drivers = WeakCache[asyncio.AbstractEventLoop, AsyncDriver]()

_Result = TypeVar("_Result")


class AsyncClient(ClientBase):
    """Client for asyncio. Construct it on the running event loop; any task there may use it.

    Entering an `async with` block awaits wait_until_ready, and leaving it without an exception
    awaits each order's first outcome.
    """

    async def __aenter__(self) -> Self:
        try:
            await self.wait_until_ready()
        except BaseException:
            self.close()
            raise
        return self

    async def __aexit__(self, exception_type: object, *exception_info: object) -> None:
        try:
            if exception_type is None and not await self._wait_until(
                lambda: not self._backlog and self._has_reported_all_orders(), self._timeout
            ):
                raise self._create_outcome_timeout_error()
            if exception_type is None:
                self._check_numbered_orders()
        finally:
            self.close()

    async def wait_until_ready(self) -> int:
        """Waits for the session to open.

        Returns the number of the previous process's last delivered order, or 0 if the client
        starts a new series of numbers.
        """
        await self._wait_until(self._has_finished_connecting, self._timeout)
        return self._get_resumed_order_number()

    async def submit(self, payload: Payload, timeout: float | None = None) -> int:
        """Queues `payload` and returns its order number. Its outcome goes to `on_outcome`."""
        return await self._send_order(_native.OrderGroup((payload,), None, False), timeout)

    async def submit_message(
        self, recipient_id: int, payload: Payload, timeout: float | None = None
    ) -> int:
        """Like submit, for a message to the client `recipient_id`, such as a fill."""
        return await self._send_order(_native.OrderGroup((payload,), recipient_id, False), timeout)

    async def commit(self, payload: Payload, timeout: float | None = None) -> OrderOutcome:
        """Sends `payload` and waits for its outcome. Cancellation does not withdraw the order."""
        return (await self.commit_all([payload], timeout))[0]

    async def commit_all(
        self, payloads: Iterable[Payload], timeout: float | None = None
    ) -> list[OrderOutcome]:
        """Pipelines `payloads` in batches and returns their outcomes in the same order."""
        submission = Submission(_native.OrderGroup(payloads, None, True), timeout, self._timeout)
        return await self._run_submission(
            submission, submission.has_all_outcomes, lambda: self._take_outcomes(submission)
        )

    async def flush(self, timeout: float | None = None) -> bool:
        """Waits until every order has a final outcome. Returns False if `timeout` passes first."""
        return await self._wait_until(self._is_flushed, timeout)

    async def read_slot(self, slot: int) -> SlotContent:
        """Reads `slot`. Raises NOT_FOUND if it is not yet assigned."""
        fields = await self._read(lambda request: self._get_native().read_slot(request, slot))
        return make_slot_content(fields)

    async def read_latest_slot(self) -> int:
        """Returns the highest assigned slot, or 0."""
        return int(await self._read(self._get_native().read_latest_slot))

    async def read_order_history(self, first_order_number: int = 1) -> list[OrderRange]:
        """Returns the slots of this client's delivered orders from `first_order_number` on."""
        if self._backlog:
            # The native read waits only for the orders that it has accepted.
            submissions = [submission for submission, _ in self._backlog if submission]
            await self._wait_until(lambda: not submissions or submissions[-1].is_submitted())
        rows = await self._read(
            lambda request: self._get_native().read_order_history(request, first_order_number)
        )
        return [OrderRange(*row) for row in rows]

    def reconnect(self) -> None:
        """Closes and redials all connections. The session and the pending orders continue."""
        self._get_native().reconnect()
        self._driver.request_poll()

    async def close_session(self) -> bool:
        """Ends the session after the pending orders. Returns False if that times out."""
        self._get_native()  # Raises once the client is closed.
        self._enqueue_call(None)
        return await self._wait_until(self._is_close_finished, self._timeout)

    async def abort_session(self) -> bool:
        """Like close_session, but refuses the orders that are not in flight."""
        self._get_native().abort_session()
        return await self.close_session()

    def close(self) -> None:
        """Drops the connections, and passes the outcomes that have arrived to `on_outcome`.

        Waiting calls raise, and pending orders may still commit.
        """
        self._driver.remove_dispatcher(self._dispatcher_key)
        self._close_native()
        self._process_backlog()
        for submission in self._submissions.values():
            submission.on_change()
        for event in self._read_events.values():
            event.set()

    def _select_poller(self, should_share_links: bool) -> _native.Poller:
        driver = _shared_drivers.get_value(asyncio.get_running_loop())
        return driver.poller if driver and driver.poller else _native.Poller()

    def _start_driver(self, poller: _native.Poller, native: _native.Client) -> None:
        loop = asyncio.get_running_loop()
        driver = _shared_drivers.get_value(loop)
        self._driver = driver if driver and driver.poller is poller else AsyncDriver(poller)
        _shared_drivers.set_value(loop, self._driver)
        self._dispatcher_key = self._driver.add_dispatcher(self._dispatch_events)
        native.report_events_to(self._driver.due_keys, self._dispatcher_key)
        self._driver.request_poll()
        self._loop = loop
        # Pulsed whenever a condition of _wait_until can have changed.
        self._change = asyncio.Event()
        # Those whose callers wait for outcomes, by their first order number.
        self._submissions: dict[int, Submission] = {}
        self._read_events: dict[int, asyncio.Event] = {}
        # The calls that wait under back-pressure, with their times. None is close_session. They
        # belong to the client, so that cancelling a task withdraws none.
        self._backlog: deque[tuple[Submission | None, float]] = deque()
        self._backlog_progress_time = 0.0
        self._backlog_timer: asyncio.TimerHandle | None = None
        # For the submissions in `_backlog`.
        self._expiry_timers: dict[Submission, asyncio.TimerHandle] = {}
        # The calls of submit that have waited under back-pressure and not returned, oldest first.
        self._waiting_submits: OrderedDict[Submission, None] = OrderedDict()

    def _find_unreturned_number(self) -> int | None:
        submissions = itertools.takewhile(Submission.is_submitted, self._waiting_submits)
        groups = (submission.group for submission in submissions)
        return next((group.first_order_number for group in groups if group.accepted_count), None)

    def _dispatch_events(self) -> None:
        self._process_backlog()
        super()._dispatch_events()
        if self._undispatched_outcomes:
            self._loop.call_soon(self._request_dispatch)

    def _request_dispatch(self) -> None:
        if self._native_client is not None:
            self._driver.due_keys.add(self._dispatcher_key)
            self._driver.request_poll()

    async def _wait_until(
        self, condition: Callable[[], object], timeout: float | None = None
    ) -> bool:
        self._driver.request_poll()
        return await wait_for_condition(self._change, condition, timeout)

    def _is_flushed(self) -> bool:
        return super()._is_flushed() and not self._backlog

    async def _send_order(self, group: _native.OrderGroup, timeout: float | None) -> int:
        try:
            if not self._backlog and self._try_submit(group, timeout):
                self._driver.request_poll()
                return group.first_order_number
        except BaseException as error:
            annotate_exception(error, group)
            if group.accepted_count:
                self._driver.request_poll()
            raise
        submission = Submission(group, timeout, self._timeout)
        self._waiting_submits[submission] = None
        try:
            return await self._run_submission(
                submission, submission.is_submitted, submission.get_order_number
            )
        finally:
            del self._waiting_submits[submission]

    async def _run_submission(
        self, submission: Submission, is_done: Callable[[], bool], get_result: Callable[[], _Result]
    ) -> _Result:
        self._get_native()  # A forked child must not process its parent's backlog.
        # A signal handler can raise in any call, so none may follow the `try` block.
        try:
            self._enqueue_call(submission)
            while not is_done():
                self._get_native()  # Raises once the client is closed.
                change = asyncio.Event()
                submission.on_change = change.set
                await self._wait_for_change(submission, change)
            if not submission.group.accepted_count and self._has_outcomes_before_close():
                await self._wait_until(lambda: not self._has_outcomes_before_close())
            return get_result()
        except asyncio.CancelledError:
            submission.on_change = lambda: self._report_unsubmitted_orders(submission)
            submission.on_change()
            raise
        except BaseException as error:
            submission.error = error  # The backlog must not submit more than the note states.
            annotate_exception(error, submission.group)
            self._driver.request_poll()
            raise

    async def _wait_for_change(self, submission: Submission, change: asyncio.Event) -> None:
        # The backlog reports the changes of a submission until it is submitted.
        if not submission.is_submitted():
            await change.wait()
            return
        first_order_number = submission.group.first_order_number
        try:
            self._submissions[first_order_number] = submission
            await change.wait()
        finally:
            self._submissions.pop(first_order_number, None)

    def _handle_finished_submission(self, first_order_number: int) -> None:
        if submission := self._submissions.get(first_order_number):
            submission.on_change()

    def _report_unsubmitted_orders(self, submission: Submission) -> None:
        if submission.error is not None and self._native_client is not None:
            submission.on_change = lambda: None
            count = submission.group.payload_count - submission.group.accepted_count
            message = f"{count} orders of a cancelled call could not be submitted"
            self._loop.call_soon(
                self._loop.call_exception_handler,
                {"message": message, "exception": submission.error},
            )

    def _enqueue_call(self, submission: Submission | None) -> None:
        self._backlog.append((submission, self._loop.time()))
        if len(self._backlog) == 1:
            self._process_backlog()
        if submission is not None and not submission.is_submitted():
            submission.has_waited = True
            self._schedule_expiry(submission)

    def _schedule_expiry(self, submission: Submission) -> None:
        if (delay := submission.get_remaining_seconds()) < math.inf:
            timer = self._loop.call_later(delay, self._handle_expiry, submission)
            self._expiry_timers[submission] = timer

    def _handle_expiry(self, submission: Submission) -> None:
        if self._expire_if_due(submission):
            submission.on_change()
            self._process_backlog()
        elif not submission.is_submitted():
            self._schedule_expiry(submission)

    def _process_backlog(self) -> None:
        self._change.set()
        self._change.clear()
        if self._backlog_timer is not None:
            self._backlog_timer.cancel()
        while self._backlog:
            submission, call_time = self._backlog[0]
            if submission is not None:
                if not submission.is_submitted() and self._submit_payloads(submission):
                    self._backlog_progress_time = self._loop.time()
                    self._driver.request_poll()
                if not submission.is_submitted():
                    deadline = max(call_time, self._backlog_progress_time) + self._timeout
                    if self._loop.time() < deadline:
                        self._backlog_timer = self._loop.call_at(deadline, self._process_backlog)
                        return
                    self._abandon_payloads(submission, self._create_outcome_timeout_error())
                if timer := self._expiry_timers.pop(submission, None):
                    timer.cancel()
                submission.on_change()
            elif self._native_client is not None:
                self._native_client.close_session()
                self._driver.request_poll()
            self._backlog.popleft()

    def _store_reply(self, request_id: int, reply: tuple[Any, tuple[int, str] | None]) -> None:
        super()._store_reply(request_id, reply)
        self._read_events[request_id].set()

    async def _read(self, send_request: Callable[[int], None]) -> Any:
        request_id = self._start_read(send_request)
        self._driver.request_poll()
        event = self._read_events[request_id] = asyncio.Event()
        try:
            await event.wait()
            return self._get_reply(request_id)
        finally:
            del self._replies[request_id], self._read_events[request_id]
