"""The part of Client and AsyncClient that does not wait."""

import itertools
import logging
import math
import os
import time
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable
from os import PathLike
from typing import Any

from fenceline import _native
from fenceline._cluster_cache import load_cluster
from fenceline._refusal_reporter import RefusalReporter
from fenceline._submission import Submission
from fenceline.errors import ErrorCode, FencelineError, create_timeout_error
from fenceline.records import OrderOutcome, OrderStatus

OutcomeHandler = Callable[[OrderOutcome], None]


class ClientBase(ABC):
    """Owns the native client and routes its outcomes and replies."""

    def __init__(
        self,
        cluster_directory: str | PathLike[str],
        client_id: int,
        *,
        on_outcome: OutcomeHandler | None = None,
        first_order_number: int | None = None,
        should_resume: bool = False,
        has_permanent_order_numbers: bool = False,
        can_skip_order_numbers: bool = False,
        has_waiting_orders: bool = False,
        is_read_only: bool = False,
        timeout: float = 60.0,
        max_pending_orders: int = 65536,
        max_pending_bytes: int = 16 << 20,
        has_lease: bool = False,
        has_standby_connections: bool = True,
        should_share_links: bool = False,
        can_read_after_close: bool = False,
        state_directory: str | PathLike[str] | None = None,
    ) -> None:
        """Loads the key of `client_id` from `cluster_directory`, without waiting for the cluster.

        `on_outcome` receives every outcome, also the later resolution of an unknown order.
        `first_order_number` numbers the orders consecutively from it, and skips those that an
        earlier process has delivered, so the same work can be repeated without duplicates.
        `should_resume` continues the order numbers of this client's previous process.
        `is_read_only` opens no session, so it does not disturb a process that trades.
        `timeout` applies to connecting, to reads, to back-pressure, and by default to orders.
        A submission waits while `max_pending_orders` orders have no final outcome.
        `has_lease` ends the session within 15 s after the client stops polling.
        `should_share_links` shares connections among such AsyncClients of one event loop.
        `state_directory` records the history generation if `cluster_directory` is read-only.
        The other keywords are the fields of the C++ library's ClientOptions.
        """
        # It keeps the cluster in the cache.
        self._cluster = load_cluster(cluster_directory, state_directory)
        poller = self._select_poller(should_share_links)
        native = _native.Client(
            poller,
            self._cluster.native,
            client_id,
            first_order_number=first_order_number,
            should_resume=should_resume,
            has_permanent_order_numbers=has_permanent_order_numbers,
            can_skip_order_numbers=can_skip_order_numbers,
            has_waiting_orders=has_waiting_orders,
            is_read_only=is_read_only,
            timeout=timeout,
            max_pending_orders=max_pending_orders,
            max_pending_bytes=max_pending_bytes,
            has_lease=has_lease,
            has_standby_connections=has_standby_connections,
            should_share_links=should_share_links,
            can_read_after_close=can_read_after_close,
            should_queue_outcomes=on_outcome is not None,
        )
        self._native_client: _native.Client | None = native
        # The driver owns the poller, so that close can release it.
        self._poller = weakref.proxy(poller)
        self._on_outcome = on_outcome
        self._is_read_only = is_read_only
        self._timeout = timeout
        # Outcomes stay here until on_outcome has seen them, so an exception from it loses none.
        self._undispatched_outcomes = native.outcomes
        self._is_dispatching = False
        self._finished_order_numbers = native.finished_order_numbers
        self._unrouted_replies = native.replies
        self._refusal_reporter = RefusalReporter(native)
        self._process_id = os.getpid()
        self._is_numbered = first_order_number is not None
        # Of the first call that gave up a numbered payload. A later one would take its number.
        self._abandoned_call_index = math.inf
        self._request_ids = itertools.count()
        # The reads that a caller waits for. The value is None until the reply arrives.
        self._replies: dict[int, tuple[Any, tuple[int, str] | None] | None] = {}
        self._start_driver(poller, native)

    @property
    def pending_count(self) -> int:
        """The number of orders without a final outcome, or whose `on_outcome` call is due."""
        return self._count_pending_orders()

    def _count_pending_orders(self) -> int:
        # A poll in between moves an order to the deque, so this sequence misses none.
        count = self._get_native().get_pending_count()
        if self._has_due_outcomes():
            outcomes = tuple(self._undispatched_outcomes)
            count += sum(outcome.status is not OrderStatus.UNKNOWN for outcome in outcomes)
        return count

    @property
    def last_order_number(self) -> int:
        """The number of the last order or message that this object submitted, or 0."""
        return self._get_native().last_order_number

    def get_generation(self) -> int | None:
        """Returns the history generation of this client's slots, or None until it is known."""
        return self._get_native().get_generation()

    @abstractmethod
    def _select_poller(self, should_share_links: bool) -> _native.Poller:
        """Returns the poller for the native client."""

    @abstractmethod
    def _start_driver(self, poller: _native.Poller, native: _native.Client) -> None:
        """Arranges for `poller` to be polled, and for _dispatch_events to follow its events."""

    @abstractmethod
    def _find_unreturned_number(self) -> int | None:
        """Returns the lowest order number that a running submit has yet to return.

        The caller cannot know that order, so its outcome waits for a later dispatch.
        """

    def _get_native(self) -> _native.Client:
        if self._native_client is None:
            raise FencelineError(ErrorCode.INVALID_ARGUMENT, "the client is closed")
        self._poller.validate_process()
        return self._native_client

    def _close_native(self) -> None:
        # A traceback can hold a reference, so releasing this one would not stop the client.
        native, self._native_client = self._native_client, None
        if native is not None:
            native.close()
            self._dispatch_remaining_outcomes()
            self._refusal_reporter.close()

    def _dispatch_remaining_outcomes(self) -> None:
        """Runs after the close, so no callback adds an order, and none makes close raise."""
        if self._on_outcome is None or self._is_dispatching or os.getpid() != self._process_id:
            return
        while self._undispatched_outcomes:
            outcome = self._undispatched_outcomes.popleft()
            try:
                self._on_outcome(outcome)
            except Exception:
                logging.getLogger("fenceline").exception("on_outcome failed for %s", outcome)

    def _has_due_outcomes(self) -> bool:
        """Whether outcomes wait for `on_outcome`, and no call on the stack holds them back."""
        return bool(self._undispatched_outcomes) and not self._is_dispatching

    def _has_outcomes_before_close(self) -> bool:
        """Whether the session has ended, and outcomes must precede the error that says so."""
        native = self._native_client
        return (
            native is not None
            and native.close_error is not None
            and self._has_due_outcomes()
            and os.getpid() == self._process_id
        )

    def _has_session_ended(self) -> bool:
        return self._get_native().close_error is not None and not self._has_undispatched_events()

    def _has_finished_connecting(self) -> bool:
        has_session = self._get_native().resumed_order_number is not None
        return has_session or self._is_read_only or self._has_session_ended()

    def _get_resumed_order_number(self) -> int:
        native = self._get_native()
        if native.close_error is not None:
            raise FencelineError(*native.close_error)
        if not self._has_finished_connecting():
            raise create_timeout_error("session", self._timeout, native.describe_connection_error())
        return native.resumed_order_number or 0

    def _is_flushed(self) -> bool:
        """Raises the cause of the session's end if it has left an order unknown.

        Also raises like _check_numbered_orders.
        """
        if self._count_pending_orders() > 0 or self._has_undispatched_events():
            return False
        native = self._get_native()
        if native.unknown_order_count > 0 and native.close_error is not None:
            code, message = native.close_error
            raise FencelineError(
                code, f"{native.unknown_order_count} orders stay unknown: {message}"
            )
        self._check_numbered_orders()
        return True

    def _has_reported_all_orders(self) -> bool:
        """Whether each order has had an outcome, which may be UNKNOWN, or the client is closed."""
        native = self._native_client
        return native is None or (
            native.get_pending_count() <= native.unknown_order_count
            and not self._has_due_outcomes()
        )

    def _check_numbered_orders(self) -> None:
        """Raises the conflict with delivered orders that refused orders, if no call reported it."""
        if self._is_numbered:
            self._refusal_reporter.raise_conflict()

    def _take_outcomes(self, submission: Submission) -> list[OrderOutcome]:
        """Returns the outcomes of `submission`, which the caller passes to the application."""
        if self._is_numbered:
            submission.raise_if_rejected()
        outcomes = submission.get_outcomes()
        if submission.group.has_refusal and self._native_client is not None:
            self._native_client.unreported_refusal = None
        return outcomes

    def _is_close_finished(self) -> bool:
        """Raises like _is_flushed."""
        return self._has_session_ended() and self._is_flushed()

    def _has_undispatched_events(self) -> bool:
        """Whether _dispatch_events has work even without a poll."""
        self._get_native()  # Raises once the client is closed.
        return bool(self._unrouted_replies) or self._has_due_outcomes()

    def _try_submit(self, group: _native.OrderGroup, timeout: float | None) -> bool:
        """Submits the one payload of `group`. Returns False if that needs _submit_payloads."""
        if self._abandoned_call_index < math.inf or self._has_outcomes_before_close():
            return False
        seconds = self._timeout if timeout is None else timeout
        return (self._native_client or self._get_native()).submit_payloads(group, seconds, seconds)

    def _submit_payloads(self, submission: Submission) -> bool:
        """Submits until back-pressure. Returns whether that changed `submission`."""
        group = submission.group
        first_index = group.accepted_count
        try:
            if submission.has_waited and self._expire_if_due(submission):
                return True
            if submission.call_index > self._abandoned_call_index:
                raise FencelineError(
                    ErrorCode.UNAVAILABLE,
                    "an earlier order timed out before it was accepted, and this one would take "
                    "its number; flush, connect again, and repeat the work from that order",
                )
            self._get_native().submit_payloads(
                group, submission.get_next_timeout(), submission.timeout
            )
        except (FencelineError, TypeError) as error:
            submission.error = error
        if submission.is_submitted():
            return True
        submission.has_waited = True
        has_progress = group.accepted_count > first_index
        if has_progress:
            submission.start_time = time.monotonic()
        return has_progress

    def _expire_if_due(self, submission: Submission) -> bool:
        """Gives up the waiting payloads of `submission` if the next one's timeout has passed."""
        is_waiting = submission.has_waited and not submission.is_submitted()
        if is_waiting and submission.get_remaining_seconds() == 0:
            error = create_timeout_error(
                f"capacity beside {self._count_pending_orders()} pending orders",
                submission.timeout,
                self._get_native().describe_connection_error(),
            )
            self._abandon_payloads(submission, error)
            submission.is_expired = True
        return submission.is_expired

    def _abandon_payloads(self, submission: Submission, error: FencelineError) -> None:
        """The payloads of `submission` that wait under back-pressure are never sent."""
        if self._is_numbered:
            self._abandoned_call_index = min(self._abandoned_call_index, submission.call_index)
        submission.error = error

    def _create_outcome_timeout_error(self) -> FencelineError:
        return create_timeout_error(
            f"outcome for any of {self._count_pending_orders()} pending orders",
            self._timeout,
            self._get_native().describe_connection_error(),
        )

    def _start_read(self, send_request: Callable[[int], None]) -> int:
        request_id = next(self._request_ids)
        send_request(request_id)
        self._replies[request_id] = None
        return request_id

    def _store_reply(self, request_id: int, reply: tuple[Any, tuple[int, str] | None]) -> None:
        self._replies[request_id] = reply

    def _is_read_finished(self, request_id: int) -> bool:
        return self._replies[request_id] is not None or self._native_client is None

    def _get_reply(self, request_id: int) -> Any:
        reply = self._replies[request_id]
        if reply is None:
            raise FencelineError(ErrorCode.INVALID_ARGUMENT, "the client closed during the read")
        value, error = reply
        if error is not None:
            raise FencelineError(*error)
        return value

    def _dispatch_events(self) -> None:
        self._route_events()
        # The outermost call runs all callbacks, so they neither nest nor change their order.
        if self._on_outcome is None or self._is_dispatching:
            return
        outcomes, on_outcome = self._undispatched_outcomes, self._on_outcome
        try:
            self._is_dispatching = True
            unreturned_number = self._find_unreturned_number() if outcomes else None
            for _ in range(len(outcomes)):
                if self._native_client is not None:
                    outcome = outcomes[0]
                    if unreturned_number and outcome.order_number >= unreturned_number:
                        break
                    del outcomes[0]
                    on_outcome(outcome)
        finally:
            self._is_dispatching = False

    def _route_events(self) -> None:
        # A signal handler can raise in any call. Each event therefore stays in its deque until the
        # last call, and the steps before that can be repeated. A handler can also route it itself.
        if self._native_client is None:
            self._get_native()  # Raises the error for a closed client.
        replies, order_numbers = self._unrouted_replies, self._finished_order_numbers
        while replies:
            request_id, value, error = reply = replies[0]
            if request_id in self._replies:
                self._store_reply(request_id, (value, error))
            if replies and replies[0] is reply:
                del replies[0]
        while order_numbers:
            order_number = order_numbers[0]
            self._handle_finished_submission(order_number)
            if order_numbers and order_numbers[0] == order_number:
                del order_numbers[0]

    def _handle_finished_submission(self, first_order_number: int) -> None:
        """All accepted orders of the submission with `first_order_number` have an outcome."""
