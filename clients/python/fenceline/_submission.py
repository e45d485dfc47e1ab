"""The orders of one call of submit, submit_message, commit or commit_all."""

import itertools
import math
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, TypeAlias

from fenceline import _native
from fenceline.records import OrderOutcome, OrderStatus

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    Payload: TypeAlias = ReadableBuffer
else:
    # Python 3.11 has no class for the buffer protocol.
    Payload = Any

_call_indices = itertools.count()


def _ignore_change() -> None:
    pass


def annotate_exception(error: BaseException, group: _native.OrderGroup) -> None:
    """Names the accepted orders of `group` in `error`, which has interrupted their call."""
    if group.accepted_count:
        error.add_note(
            f"{group.accepted_count} of {group.payload_count} payloads were submitted, from "
            f"order number {group.first_order_number} on, and may commit"
        )


class Submission:
    """The state of a call that waits for capacity or for outcomes."""

    def __init__(
        self, group: _native.OrderGroup, timeout: float | None, default_timeout: float
    ) -> None:
        self.group = group
        # Ascends in the order of the calls.
        self.call_index = next(_call_indices)
        self.has_own_timeout = timeout is not None
        self.timeout = default_timeout if timeout is None else timeout
        # Why the native client never accepts the remaining payloads.
        self.error: BaseException | None = None
        self.on_change: Callable[[], None] = _ignore_change
        # Whether the next payload has waited under back-pressure, and when its `timeout` began.
        self.has_waited = False
        self.start_time = time.monotonic()
        # Whether `error` is the end of that `timeout`.
        self.is_expired = False

    def get_remaining_seconds(self) -> float:
        """Of the next payload's `timeout`. The native client reports an invalid `timeout`."""
        if not isinstance(self.timeout, int | float) or not self.timeout >= 0:
            return math.inf
        return max(self.start_time + self.timeout - time.monotonic(), 0.0)

    def get_next_timeout(self) -> float:
        """`timeout`, less the time for which the next payload has waited."""
        remaining_seconds = self.get_remaining_seconds() if self.has_waited else math.inf
        return self.timeout if remaining_seconds == math.inf else remaining_seconds

    def is_submitted(self) -> bool:
        """Whether no payload still waits under back-pressure."""
        return self.error is not None or self.group.is_accepted()

    def has_all_outcomes(self) -> bool:
        return self.is_submitted() and self.group.has_all_outcomes()

    def raise_if_rejected(self) -> None:
        """Raises `error` if no payload was accepted."""
        if self.error is not None and not self.group.accepted_count:
            raise self.error

    def get_order_number(self) -> int:
        """Returns that of the first payload, and raises like raise_if_rejected."""
        self.raise_if_rejected()
        return self.group.first_order_number

    def get_outcomes(self) -> list[OrderOutcome]:
        """A payload that was not accepted is refused, with the order number 0."""
        if not (self.is_expired and self.has_own_timeout):
            self.raise_if_rejected()
        outcomes = self.group.outcomes
        if refused_count := self.group.payload_count - len(outcomes):
            refusal = OrderOutcome(0, OrderStatus.REFUSED, 0, False, str(self.error))
            return outcomes + [refusal] * refused_count
        return outcomes
