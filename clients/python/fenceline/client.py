"""The blocking trading client."""

from collections.abc import Callable, Iterable
from typing import Any, Self

from fenceline import _native
from fenceline._background_poller import BackgroundPoller
from fenceline._client_base import ClientBase
from fenceline._drivers import BlockingDriver
from fenceline._submission import Payload, Submission, annotate_exception
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import OrderOutcome, OrderRange, SlotContent, make_slot_content


class Client(ClientBase):
    """Submits orders and verifies their acknowledgments.

    A background thread sends and resends the orders that submit has accepted, but `on_outcome`
    runs only inside the client's methods. Entering a `with` block calls wait_until_ready, and
    leaving it without an exception waits for each order's first outcome.
    """

    def __enter__(self) -> Self:
        try:
            self.wait_until_ready()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, exception_type: object, *exception_info: object) -> None:
        try:
            if exception_type is None and not self._driver.wait_until(
                self._has_reported_all_orders, self._timeout
            ):
                raise self._create_outcome_timeout_error()
            if exception_type is None:
                self._check_numbered_orders()
        finally:
            self.close()

    @property
    def pending_count(self) -> int:
        """Runs the due `on_outcome` calls, and returns the number of orders that remain pending.

        A loop that waits for 0 therefore ends after the last call, whether it polls or sleeps.
        """
        if self._has_due_outcomes():
            self._driver.poll()
        return self._count_pending_orders()

    def wait_until_ready(self) -> int:
        """Waits for the session to open.

        Returns the number of the previous process's last delivered order, or 0 if the client
        starts a new series of numbers.
        """
        self._driver.wait_until(self._has_finished_connecting, self._timeout)
        return self._get_resumed_order_number()

    def submit(self, payload: Payload, timeout: float | None = None) -> int:
        """Sends `payload` and returns its order number. Its outcome goes to `on_outcome`."""
        return self._send_order(_native.OrderGroup((payload,), None, False), timeout)

    def submit_message(
        self, recipient_id: int, payload: Payload, timeout: float | None = None
    ) -> int:
        """Like submit, for a message to the client `recipient_id`, such as a fill."""
        return self._send_order(_native.OrderGroup((payload,), recipient_id, False), timeout)

    def commit(self, payload: Payload, timeout: float | None = None) -> OrderOutcome:
        """Sends `payload` and waits for its outcome."""
        return self.commit_all([payload], timeout)[0]

    def commit_all(
        self, payloads: Iterable[Payload], timeout: float | None = None
    ) -> list[OrderOutcome]:
        """Pipelines `payloads` in batches and returns their outcomes in the same order."""
        submission = Submission(_native.OrderGroup(payloads, None, True), timeout, self._timeout)
        try:
            self._enqueue_orders(submission)
            self._driver.wait_until(submission.has_all_outcomes)
            if self._native_client is not None:
                self._dispatch_events()  # For the outcomes that arrived during a callback.
            return self._take_outcomes(submission)
        except BaseException as error:
            annotate_exception(error, submission.group)
            raise

    def poll(self, timeout: float = 0.0) -> None:
        """Waits at most `timeout` for replies and handles them."""
        self._driver.poll(timeout)

    def flush(self, timeout: float | None = None) -> bool:
        """Waits until every order has a final outcome. Returns False if `timeout` passes first."""
        self._driver.poll()
        return self._driver.wait_until(self._is_flushed, timeout)

    def read_slot(self, slot: int) -> SlotContent:
        """Reads `slot`. Raises NOT_FOUND if it is not yet assigned."""
        fields = self._read(lambda request: self._get_native().read_slot(request, slot))
        return make_slot_content(fields)

    def read_latest_slot(self) -> int:
        """Returns the highest assigned slot, or 0."""
        return int(self._read(self._get_native().read_latest_slot))

    def read_order_history(self, first_order_number: int = 1) -> list[OrderRange]:
        """Returns the slots of this client's delivered orders from `first_order_number` on."""
        rows = self._read(
            lambda request: self._get_native().read_order_history(request, first_order_number)
        )
        return [OrderRange(*row) for row in rows]

    def reconnect(self) -> None:
        """Closes and redials all connections. The session and the pending orders continue."""
        self._get_native().reconnect()

    def close_session(self) -> bool:
        """Ends the session after the pending orders. Returns False if that times out."""
        self._get_native().close_session()
        return self._driver.wait_until(self._is_close_finished, self._timeout)

    def abort_session(self) -> bool:
        """Like close_session, but refuses the orders that are not in flight."""
        self._get_native().abort_session()
        return self.close_session()

    def close(self) -> None:
        """Drops the connections, and passes the outcomes that have arrived to `on_outcome`.

        Pending orders get no outcome and may still commit.
        """
        self._close_native()
        self._raise_deferred_error()

    def _select_poller(self, should_share_links: bool) -> _native.Poller:
        if should_share_links:
            raise FencelineError(
                ErrorCode.INVALID_ARGUMENT,
                "should_share_links needs a common event loop; use AsyncClient",
            )
        return _native.Poller()

    def _start_driver(self, poller: _native.Poller, native: _native.Client) -> None:
        self._driver = BlockingDriver(poller, self._dispatch_events, self._has_undispatched_events)
        self._background_poller = BackgroundPoller(
            poller, native, self._driver.lock, self._timeout, self._refusal_reporter
        )
        # The running calls whose payloads are not all accepted, outermost first.
        self._backlog: list[Submission] = []
        # An exception that on_outcome raised after submit had accepted its order.
        self._deferred_error: Exception | None = None
        self._unreturned_number: int | None = None

    def _find_unreturned_number(self) -> int | None:
        return self._unreturned_number

    def _has_due_outcomes(self) -> bool:
        # A signal handler that has interrupted submit cannot wait for its return.
        return super()._has_due_outcomes() and self._unreturned_number is None

    def _raise_deferred_error(self) -> None:
        error, self._deferred_error = self._deferred_error, None
        if error is not None:
            raise error

    def _dispatch_events(self) -> None:
        self._raise_deferred_error()
        super()._dispatch_events()

    def _send_order(self, group: _native.OrderGroup, timeout: float | None) -> int:
        # A signal handler can raise in any call, so none may follow the `try` block.
        outer_number = self._unreturned_number
        try:
            try:
                if self._backlog or self._deferred_error or not self._try_submit(group, timeout):
                    submission = Submission(group, timeout, self._timeout)
                    self._enqueue_orders(submission)
                    submission.raise_if_rejected()
                self._unreturned_number = outer_number or group.first_order_number
                self._driver.poll()
            finally:
                self._unreturned_number = outer_number
                if group.accepted_count:
                    self._background_poller.start_polling()
            return group.first_order_number
        except Exception as error:
            if not group.accepted_count:
                if isinstance(error, FencelineError) and self._has_outcomes_before_close():
                    self._dispatch_events()
                raise
            self._deferred_error = error
            return group.first_order_number
        except BaseException as error:
            annotate_exception(error, group)
            raise

    def _enqueue_orders(self, submission: Submission) -> None:
        def submit_oldest_payloads() -> bool:
            for other in self._backlog:
                if not other.is_submitted():
                    return self._submit_payloads(other)
            return True

        self._raise_deferred_error()
        try:
            self._backlog.append(submission)
            submission.has_waited = not all(map(Submission.is_submitted, self._backlog[:-1]))
            while not submission.is_submitted():
                timeout = min(self._timeout, submission.get_remaining_seconds())
                has_progress = self._driver.wait_until(submit_oldest_payloads, timeout)
                if not (has_progress or self._expire_if_due(submission) or timeout < self._timeout):
                    self._abandon_payloads(submission, self._create_outcome_timeout_error())
        finally:
            self._backlog.pop()

    def _read(self, send_request: Callable[[int], None]) -> Any:
        request_id = self._start_read(send_request)
        try:
            self._driver.wait_until(lambda: self._is_read_finished(request_id))
            return self._get_reply(request_id)
        finally:
            del self._replies[request_id]
