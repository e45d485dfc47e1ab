"""The orders of one call of submit, submit_message, commit or commit_all."""

from collections.abc import Callable, Iterable

from fenceline import _native
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import OrderOutcome, OrderStatus


class Submission:
    """Validates all `payloads` at construction, so that an invalid one submits no other."""

    def __init__(
        self, payloads: Iterable[bytes], timeout: float | None, recipient_id: int | None = None
    ) -> None:
        self.payloads = list(payloads)
        for index, payload in enumerate(self.payloads):
            if not isinstance(payload, bytes):
                raise TypeError(f"payload {index} has the type {type(payload).__name__}, not bytes")
            if not 0 < len(payload) <= _native.MAX_ORDER_BYTES:
                raise FencelineError(
                    ErrorCode.INVALID_ARGUMENT,
                    f"payload {index} has {len(payload)} bytes; "
                    f"an order has 1 to {_native.MAX_ORDER_BYTES}",
                )
        self.timeout = timeout
        self.recipient_id = recipient_id
        # The numbers of the leading payloads that the native client has accepted.
        self.order_numbers: list[int] = []
        # Why it never accepts the others.
        self.error: BaseException | None = None
        self.first_outcomes: dict[int, OrderOutcome] = {}
        self.on_change: Callable[[], None] = lambda: None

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
        outcomes = [self.first_outcomes[number] for number in self.get_order_numbers()]
        refusal = OrderOutcome(0, OrderStatus.REFUSED, 0, False, str(self.error))
        return outcomes + [refusal] * (len(self.payloads) - len(outcomes))

    def annotate_exception(self, error: BaseException) -> None:
        """Names the accepted orders in `error`, which has interrupted the wait for them."""
        if self.order_numbers:
            error.add_note(
                f"{len(self.order_numbers)} of {len(self.payloads)} payloads were submitted, from "
                f"order number {self.order_numbers[0]} on, and may commit"
            )
