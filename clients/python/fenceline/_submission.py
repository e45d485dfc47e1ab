"""The orders of one call of submit, submit_message, commit or commit_all."""

import math
import time
from collections.abc import Callable, Iterable

from fenceline import _native
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import OrderOutcome, OrderStatus

Payload = bytes | bytearray | memoryview


class Submission:
    """Validates all `payloads` at construction, so that an invalid one submits no other."""

    def __init__(
        self,
        payloads: Iterable[Payload],
        timeout: float | None,
        default_timeout: float,
        recipient_id: int | None = None,
    ) -> None:
        self.payloads: list[bytes] = []
        for index, payload in enumerate(payloads):
            if not isinstance(payload, bytes):
                # The caller can change a mutable buffer while its order waits.
                payload = memoryview(payload).tobytes()
            if not 0 < len(payload) <= _native.MAX_ORDER_BYTES:
                raise FencelineError(
                    ErrorCode.INVALID_ARGUMENT,
                    f"payload {index} has {len(payload)} bytes; "
                    f"an order has 1 to {_native.MAX_ORDER_BYTES}",
                )
            self.payloads.append(payload)
        self.has_own_timeout = timeout is not None
        self.timeout = default_timeout if timeout is None else timeout
        self.recipient_id = recipient_id
        # The numbers of the leading payloads that the native client has accepted.
        self.order_numbers: list[int] = []
        # Why it never accepts the others.
        self.error: BaseException | None = None
        self.first_outcomes: dict[int, OrderOutcome] = {}
        # False for submit and submit_message, whose caller does not receive the outcome.
        self.is_outcome_awaited = True
        self.on_change: Callable[[], None] = lambda: None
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
        return self.error is not None or len(self.order_numbers) == len(self.payloads)

    def has_all_outcomes(self) -> bool:
        return self.is_submitted() and len(self.first_outcomes) == len(self.order_numbers)

    def get_order_numbers(self) -> list[int]:
        """Raises `error` if no payload was accepted."""
        if self.error is not None and not self.order_numbers:
            raise self.error
        return self.order_numbers

    def get_outcomes(self) -> list[OrderOutcome]:
        """A payload that was not accepted is refused, with the order number 0."""
        is_refusal = self.is_expired and self.has_own_timeout
        numbers = self.order_numbers if is_refusal else self.get_order_numbers()
        outcomes = [self.first_outcomes[number] for number in numbers]
        refusal = OrderOutcome(0, OrderStatus.REFUSED, 0, False, str(self.error))
        return outcomes + [refusal] * (len(self.payloads) - len(outcomes))

    def annotate_exception(self, error: BaseException) -> None:
        """Names the accepted orders in `error`, which has interrupted the wait for them."""
        if self.order_numbers:
            error.add_note(
                f"{len(self.order_numbers)} of {len(self.payloads)} payloads were submitted, from "
                f"order number {self.order_numbers[0]} on, and may commit"
            )
