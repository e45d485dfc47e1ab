"""Ends a regression test with its verdict.

Exit codes: 0 passed, 1 failed, 2 the set-up failed, 77 a known issue showed as expected.
"""
import sys
from typing import NoReturn

# A control run omits the trigger of the bug, and must always pass.
IS_CONTROL = "--control" in sys.argv
EXPECTED_FAILURE_EXIT_CODE = 77

_is_failure_expected = False
_is_pass_allowed = True


def expect_failure(is_timing_dependent: bool = False) -> None:
    """Marks the assertion in `finish` as a known issue of README.md.

    A pass then fails the test, unless `is_timing_dependent`.
    """
    global _is_failure_expected, _is_pass_allowed
    if not IS_CONTROL:
        _is_failure_expected, _is_pass_allowed = True, is_timing_dependent


def finish(has_passed: object, message: str, is_within_ceiling: object = True) -> NoReturn:
    """Reports the test's own assertion. `message` gives the expected and the actual result.

    The failure of a known issue is expected only if `is_within_ceiling`, which states that the
    result is no worse than the issue's description.
    """
    print(message)
    if not has_passed:
        if _is_failure_expected and not is_within_ceiling:
            fail_test("the result is above the ceiling of the known issue")
        sys.exit(EXPECTED_FAILURE_EXIT_CODE if _is_failure_expected else 1)
    if not _is_pass_allowed:
        fail_test("the known issue did not show; remove expect_failure and its row in README.md")
    sys.exit(0)


def fail_test(message: str) -> NoReturn:
    """Reports a broken promise that `expect_failure` does not cover."""
    print(message)
    sys.exit(1)


def fail_setup(message: object) -> NoReturn:
    print("setup:", message)
    sys.exit(2)
