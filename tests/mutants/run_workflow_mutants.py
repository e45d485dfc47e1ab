#!/usr/bin/env python3
"""Checks that the operator workflows catch every mutant in workflows/, after `scripts/build all`.

The `test` of such a mutant is a seed of tests/regression/workflows/run_seed.py. The runner links a
mutated `fenceline`, and runs that seed on it. A mutant is caught only if the seed passes without
the edits, and reports a violation with them.
"""

import argparse
import functools
import re
import sys
import tempfile
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

from run_mutants import (
    BUILD_DIRECTORY,
    PROJECT_DIRECTORY,
    Mutant,
    Program,
    check_edits,
    list_mutants,
    load_mutant,
    run_command,
)

VIOLATION_PATTERN = re.compile(r"^violation: (.{1,160})", re.M)


def run_seed(build_directory: Path, seed: str) -> tuple[int, str]:
    script = PROJECT_DIRECTORY / "tests/regression/run"
    environment = f"FENCELINE_BUILD={build_directory}"
    return run_command("env", environment, script, "workflows/run_seed", seed)


def run_mutant(mutant: Mutant, seeds: list[str], program: Program, executor: Executor) -> bool:
    """Prints the result of each seed, and returns whether any has caught the mutant."""
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY, prefix="mutant-") as name:
        directory = Path(name)
        program.build_mutant(mutant, directory / "bin", executor)
        (directory / "tests").symlink_to(BUILD_DIRECTORY / "tests")
        is_caught = False
        results = executor.map(functools.partial(run_seed, directory), seeds)
        for seed, (exit_code, output) in zip(seeds, results):
            violation = VIOLATION_PATTERN.search(output)
            result = f"caught: {violation[1]}" if violation else f"survived, exit code {exit_code}"
            print(f"{mutant.name}: seed {seed}: {result}", flush=True)
            is_caught |= violation is not None
    return is_caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="such as workflows/NAME; all by default")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seeds", nargs="+", help="run these instead of each mutant's own seed")
    arguments = parser.parse_args()

    mutants = [load_mutant(name) for name in arguments.names or list_mutants("workflows/*.toml")]
    check_edits(mutants)
    program = Program("fenceline")
    # The outer threads only wait for the commands that `executor` runs.
    with ThreadPoolExecutor(arguments.jobs) as executor, ThreadPoolExecutor(len(mutants)) as outer:
        seeds = arguments.seeds or sorted({mutant.test for mutant in mutants})
        results = executor.map(functools.partial(run_seed, BUILD_DIRECTORY), seeds)
        for seed, (exit_code, output) in zip(seeds, results):
            if exit_code != 0:
                sys.exit(f"{output}\nFAILED: seed {seed} fails without a mutant")
        caught_count = sum(outer.map(
            lambda m: run_mutant(m, arguments.seeds or [m.test], program, executor), mutants
        ))
    print(f"{caught_count} of {len(mutants)} mutants caught")
    return 0 if caught_count == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
