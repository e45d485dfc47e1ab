from collections import deque
from collections.abc import Iterable
from os import PathLike
from typing import Any

from fenceline._submission import Payload
from fenceline.records import DeliveredOrder, OrderOutcome, SessionEvent

_Error = tuple[int, str]
_Position = tuple[int, int, int | None, int | None, int]

MAX_ORDER_BYTES: int

def format_position(position: _Position, /) -> str: ...
def parse_position(text: str, /) -> _Position: ...

class Cluster:
    def __init__(
        self, directory: str | PathLike[str], state_directory: str | PathLike[str] | None, /
    ) -> None: ...

class Poller:
    def poll(self) -> None: ...
    def validate_process(self) -> None: ...
    def get_descriptor(self) -> int: ...
    def get_timeout(self) -> float: ...

class OrderGroup:
    payload_count: int
    first_order_number: int
    accepted_count: int
    outcomes: list[OrderOutcome]
    has_refusal: bool
    def __init__(
        self, payloads: Iterable[object], recipient_id: int | None, needs_outcomes: bool, /
    ) -> None: ...
    def is_accepted(self) -> bool: ...
    def has_all_outcomes(self) -> bool: ...

class Client:
    outcomes: deque[OrderOutcome]
    unreported_refusal: OrderOutcome | None
    finished_order_numbers: deque[int]
    replies: deque[tuple[int, Any, _Error | None]]
    last_order_number: int
    unknown_order_count: int
    resumed_order_number: int | None
    close_error: _Error | None
    def __init__(
        self,
        poller: Poller,
        cluster: Cluster,
        client_id: int,
        *,
        first_order_number: int | None,
        should_resume: bool,
        has_permanent_order_numbers: bool,
        can_skip_order_numbers: bool,
        has_waiting_orders: bool,
        is_read_only: bool,
        timeout: float,
        max_pending_orders: int,
        max_pending_bytes: int,
        has_lease: bool,
        has_standby_connections: bool,
        should_share_links: bool,
        can_read_after_close: bool,
        should_queue_outcomes: bool,
    ) -> None: ...
    def report_events_to(self, due_keys: set[int], key: int, /) -> None: ...
    def submit_payloads(
        self, group: OrderGroup, first_timeout: float, timeout: float, /
    ) -> bool: ...
    def read_slot(self, request_id: int, slot: int, /) -> None: ...
    def read_latest_slot(self, request_id: int, /) -> None: ...
    def read_order_history(self, request_id: int, first_order_number: int, /) -> None: ...
    def describe_connection_error(self) -> str: ...
    def close_session(self) -> None: ...
    def abort_session(self) -> None: ...
    def reconnect(self) -> None: ...
    def get_generation(self) -> int | None: ...
    def close(self) -> None: ...
    def get_pending_count(self) -> int: ...

class Subscriber:
    events: deque[DeliveredOrder | SessionEvent]
    error: _Error | None
    is_finished: bool
    def __init__(
        self,
        poller: Poller,
        cluster: Cluster,
        position: _Position,
        should_follow: bool,
        should_use_mirrors: bool,
        preferred_mirror_id: int | None,
        is_matching_engine: bool,
        name: str,
        can_omit_leading_session_events: bool,
        /,
    ) -> None: ...
    def get_generation(self) -> int | None: ...
    def get_position(self) -> _Position: ...
    def start_iteration(self, yields_session_events: bool, /) -> None: ...
    def skip_removed_batches(self) -> bool: ...
    def resume_delivery(self) -> None: ...
    def close(self) -> None: ...
    def describe_connection_error(self) -> str: ...

class EngineOutput:
    """The effects of one event. It is valid during the call that receives it."""

    def send_message(self, recipient_id: int, payload: Payload, /) -> bool:
        """Delivers `payload` exactly once. Logs an invalid size or recipient, and returns False."""
    def set_timer(self, timer_id: int, deadline_ns: int, /) -> None:
        """Causes apply_timer at a Unix time of the log. It replaces a pending `timer_id`."""
    def cancel_timer(self, timer_id: int, /) -> None:
        """Does nothing unless the timer is pending."""

class Engine:
    def __init__(
        self,
        cluster: Cluster,
        application: object,
        *,
        client_id: int | None,
        subscriber_name: str,
        snapshot_path: str | PathLike[str] | None,
        snapshot_period: float,
        snapshot_slot_interval: int,
        takeover_timeout: float,
        last_slot: int | None,
        max_unpublished_bytes: int,
        divergence_end_slot: int,
    ) -> None: ...
    def poll(self, timeout: float, /) -> None: ...
    def stop(self) -> None: ...
    def is_finished(self) -> bool: ...
    def compute_digest(self) -> str: ...
    def get_status(self) -> tuple[int, int, int, int, int, bool, int]: ...
    def take_log_lines(self) -> list[bytes]: ...
    def close(self) -> None: ...
