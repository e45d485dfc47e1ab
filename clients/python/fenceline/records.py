"""The values that clients and subscribers report."""

from collections.abc import Iterable
from enum import Enum
from typing import Any, NamedTuple


class OrderStatus(Enum):
    """COMMITTED and REFUSED are final. An UNKNOWN order is reported again once it is either."""

    COMMITTED = 0
    REFUSED = 1
    UNKNOWN = 2


class OrderOutcome(NamedTuple):
    """The result of a submission. A committed order has a `slot`; any other has a `reason`.

    `was_skipped` means that an earlier process delivered the order; see `first_order_number`.
    """

    order_number: int
    status: OrderStatus
    slot: int
    was_unknown: bool
    reason: str
    was_skipped: bool = False


class AddressedMessage(NamedTuple):
    """A message to one client. Any client can send one, so its reader must check the sender."""

    recipient_id: int
    order_number: int
    payload: bytes


class SlotContent(NamedTuple):
    """A slot. `order_number` and `payload` are None unless it holds the reader's own order.

    `message` is None unless it holds a message that the reader sent. `client_id` is None if the
    slot belongs to another client.
    """

    slot: int
    timestamp_ns: int
    client_id: int | None
    order_number: int | None
    payload: bytes | None
    message: AddressedMessage | None = None


def make_slot_content(fields: Iterable[Any]) -> SlotContent:
    """Converts the native module's tuple."""
    content = SlotContent._make(fields)
    if content.message is None:
        return content
    return content._replace(message=AddressedMessage._make(content.message))


class OrderRange(NamedTuple):
    """Delivered orders of one client with consecutive numbers and consecutive slots."""

    first_order_number: int
    first_slot: int
    order_count: int


class DeliveredOrder(NamedTuple):
    """A slot of the stream. A void slot holds no order: it is invalid, or it has `message`."""

    slot: int
    timestamp_ns: int
    client_id: int
    is_void: bool
    order_number: int
    payload: bytes
    message: AddressedMessage | None = None


class SessionCloseCause(Enum):
    """Why a session closed."""

    CLOSED_BY_CLIENT = "closed_by_client"
    SUPERSEDED = "superseded"
    REVOKED = "revoked"
    LEASE_EXPIRED = "lease_expired"
    NEW_GENERATION = "new_generation"
    ABANDONED = "abandoned"
    HANDED_OVER = "handed_over"
    SUSPENDED = "suspended"
    GATEWAY_SHUTDOWN = "gateway_shutdown"
    DISCONNECTED = "disconnected"
    HEARTBEAT_TIMEOUT = "heartbeat_timeout"
    PROTOCOL_ERROR = "protocol_error"
    LOGIN_REMOVED = "login_removed"
    GATEWAY_ERROR = "gateway_error"


class SessionEvent(NamedTuple):
    """A session opened or closed between slots `next_slot` - 1 and `next_slot`."""

    is_open: bool
    client_id: int
    session_number: int
    next_slot: int
    timestamp_ns: int
    cause: SessionCloseCause | None = None


class TimerEvent(NamedTuple):
    """An engine's timer. `timestamp_ns` is its deadline."""

    timer_id: int
    timestamp_ns: int


class StreamPosition(NamedTuple):
    """Where a subscriber resumes. Store its `str`, and pass either as the keyword `position`."""

    from_slot: int
    generation: int
    delivered_batch_count: int | None
    last_event_batch: int | None
    batch_event_count: int = 0

    def __str__(self) -> str:
        # The native module imports this one.
        from fenceline._native import format_position

        return format_position(self)
