"""Kills a command at seeded points between its system calls."""
import itertools
import os
import random
import signal
from collections.abc import Iterator

from cluster_harness import Cluster, get_program_path
from verdict import IS_CONTROL, fail_test

SEED = int(os.environ.get("INTERRUPTION_SEED", "1"))


def draw_call_numbers(max_step: int) -> Iterator[int]:
    """Yields ascending values of KILL_AT_CALL without an end."""
    generator = random.Random(SEED)
    return itertools.accumulate(generator.randint(1, max_step) for _ in itertools.count())


def make_environment(call_number: int) -> dict[str, str]:
    return {
        "LD_PRELOAD": get_program_path("interruption_shim"),
        "KILL_AT_CALL": "0" if IS_CONTROL else str(call_number),
    }


def interrupt_command(cluster: Cluster, call_number: int, *arguments: object) -> bool:
    """Returns False if the command succeeded before call `call_number`."""
    exit_code, _, errors = cluster.run(*arguments, env=make_environment(call_number), timeout=90)
    if exit_code not in (0, -signal.SIGKILL):
        fail_test(f"{arguments} exited with {exit_code}: {errors}")
    return exit_code != 0


def kill_before_file(cluster: Cluster, path_part: str, *arguments: object) -> None:
    """Kills the command just before it first writes a file whose path contains `path_part`."""
    environment = {"LD_PRELOAD": get_program_path("interruption_shim"), "KILL_AT_RENAME": path_part}
    exit_code, _, errors = cluster.run(*arguments, env=environment, timeout=90)
    if exit_code != -signal.SIGKILL:
        fail_test(f"{arguments} exited with {exit_code} before it wrote {path_part}: {errors}")


def repeat_command(cluster: Cluster, call_number: int, *arguments: object) -> None:
    exit_code, _, errors = cluster.run(*arguments, timeout=90)
    if exit_code != 0:
        fail_test(f"after a kill at call {call_number}, {arguments} failed: {errors}")
