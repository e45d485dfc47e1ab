"""The exception that every Fenceline operation raises."""

from enum import IntEnum


class ErrorCode(IntEnum):
    """The values of the C++ enumeration fenceline::ErrorCode."""

    INVALID_ARGUMENT = 0
    NOT_FOUND = 1
    UNAUTHORIZED = 2
    BACK_PRESSURE = 3
    UNAVAILABLE = 4
    TIMEOUT = 5
    OUT_OF_RETENTION = 6
    NO_SPACE = 7
    CORRUPT = 8
    SYSTEM = 9
    HISTORY_CHANGED = 10
    OUTDATED_GENERATION = 11
    SUSPENDED = 12


class FencelineError(Exception):
    """A failed operation. `message` names the cause and, where one exists, the remedy."""

    def __init__(self, code: int, message: str) -> None:
        super().__init__(code, message)
        self.code = ErrorCode(code)
        self.message = message

    def __str__(self) -> str:
        return self.message


def create_timeout_error(
    awaited_event: str, timeout: float | None, connection_error: str
) -> FencelineError:
    """Describes a wait for `awaited_event` that exceeded `timeout`."""
    cause = connection_error or "check the cluster with `fenceline status`"
    return FencelineError(ErrorCode.TIMEOUT, f"no {awaited_event} within {timeout} s: {cause}")
