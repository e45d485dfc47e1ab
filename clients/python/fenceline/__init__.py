"""Clients and subscribers of a Fenceline cluster, blocking and asyncio, and matching engines.

Timeouts are in seconds. One thread at a time uses each object.
"""

from fenceline.async_client import AsyncClient
from fenceline.client import Client
from fenceline.engine import Engine, EngineApplication, EngineOutput, EngineStatus, EngineSummary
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
    TimerEvent,
)
from fenceline.subscriber import CURRENT_GENERATION, AsyncSubscriber, Subscriber

__all__ = [
    "AddressedMessage",
    "AsyncClient",
    "AsyncSubscriber",
    "CURRENT_GENERATION",
    "Client",
    "DeliveredOrder",
    "Engine",
    "EngineApplication",
    "EngineOutput",
    "EngineStatus",
    "EngineSummary",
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
    "TimerEvent",
]
