"""Makes sure that the application learns of a refused order that has a `first_order_number`."""

import logging
import os
import weakref

from fenceline import _native
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import OrderOutcome, OrderStatus


def _find_unreported_refusal(native: _native.Client) -> OrderOutcome | None:
    refusals = (outcome for outcome in native.outcomes if outcome.status is OrderStatus.REFUSED)
    return native.unreported_refusal or next(refusals, None)


def _log_unreported_refusal(native: _native.Client, process_id: int) -> None:
    if os.getpid() == process_id and (outcome := _find_unreported_refusal(native)):
        logging.getLogger("fenceline").error(
            "order %d was refused: %s", outcome.order_number, outcome.reason
        )


class RefusalReporter:
    """A refusal that no outcome and no exception has reported is logged in the end.

    The end is the first call of log_refusal, the destruction of this object, or the exit.
    """

    def __init__(self, native: _native.Client) -> None:
        self._native = native
        self.log_refusal = weakref.finalize(self, _log_unreported_refusal, native, os.getpid())

    def raise_conflict(self) -> None:
        """Raises the conflict with delivered orders that caused an unreported refusal, once."""
        error = self._native.close_error
        if self._native.unreported_refusal and error and error[0] == ErrorCode.INVALID_ARGUMENT:
            self._native.unreported_refusal = None
            raise FencelineError(*error)
