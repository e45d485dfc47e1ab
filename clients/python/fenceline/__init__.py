"""Clients and subscribers of a Fenceline cluster, blocking and asyncio.

Timeouts are in seconds. One thread at a time uses each object.
"""

from fenceline.async_client import AsyncClient
from fenceline.client import Client
from fenceline.errors import ErrorCode, FencelineError
from fenceline.records import (
    AddressedMessage,
    DeliveredOrder,
    OrderOutcome,
    OrderRange,
    OrderStatus,
    SessionCloseCause,
    SessionEvent,
    SlotContent,
    StreamPosition,
)
from fenceline.subscriber import CURRENT_GENERATION, AsyncSubscriber, Subscriber

__all__ = [
    "AddressedMessage",
    "AsyncClient",
    "AsyncSubscriber",
    "CURRENT_GENERATION",
    "Client",
    "DeliveredOrder",
    "ErrorCode",
    "FencelineError",
    "OrderOutcome",
    "OrderRange",
    "OrderStatus",
    "SessionCloseCause",
    "SessionEvent",
    "SlotContent",
    "StreamPosition",
    "Subscriber",
]
