"""Makes sure that the application learns of an accepted order that was not delivered."""

import logging
import os
import weakref

from fenceline import _native
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import OrderStatus


class _FailureLog:
    """Logs each state of `native` once, and nothing in a forked child."""

    def __init__(self, native: _native.Client) -> None:
        self._native = native
        self._process_id = os.getpid()
        self._logged_refusal_number = 0
        self._logged_pending_number = 0

    def log_failures(self) -> None:
        if os.getpid() != self._process_id:
            return
        native, logger = self._native, logging.getLogger("fenceline")
        # Another thread can change the deque, so this iterates over a copy.
        refusals = (item for item in tuple(native.outcomes) if item.status is OrderStatus.REFUSED)
        refusal = native.unreported_refusal or next(refusals, None)
        if refusal and refusal.order_number != self._logged_refusal_number:
            self._logged_refusal_number = refusal.order_number
            logger.error("order %d was refused: %s", refusal.order_number, refusal.reason)
        pending_count = native.get_pending_count()
        if pending_count and native.last_order_number != self._logged_pending_number:
            self._logged_pending_number = native.last_order_number
            logger.error(
                "the client ends with %d orders that have no final outcome and may be undelivered; "
                "its last order number is %d",
                pending_count,
                native.last_order_number,
            )


class RefusalReporter:
    """Logs the orders that are still pending, and the first refusal that nothing has reported.

    It does so in log_failures, and at the first of close, its destruction and the exit.
    """

    def __init__(self, native: _native.Client) -> None:
        self._native = native
        self.log_failures = _FailureLog(native).log_failures
        self._finalizer = weakref.finalize(self, self.log_failures)

    def close(self) -> None:
        """Logs for the last time. A later finalizer could swallow a signal handler's exception."""
        self._finalizer()

    def raise_conflict(self) -> None:
        """Raises the conflict with delivered orders that caused an unreported refusal, once."""
        error = self._native.close_error
        if self._native.unreported_refusal and error and error[0] == ErrorCode.INVALID_ARGUMENT:
            self._native.unreported_refusal = None
            raise FencelineError(*error)
