#!/usr/bin/env python3
"""Checks that the simulator catches every mutant in this directory.

A mutant is a TOML file that lists source edits and names a test of simulation_test. The runner
copies the sources to build/mutants, and for each mutant applies the edits, builds, and runs the
test. A mutant is caught only if the test passes without the edits and reports a violated promise
with them; a failed assertion or a crash does not count. A mutant may name the `program` of a
unit test instead, and then a failed assertion counts.
"""

import argparse
import contextlib
import dataclasses
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

MUTANT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = MUTANT_DIRECTORY.parent.parent
COPY_DIRECTORY = PROJECT_DIRECTORY / "build" / "mutants"
BUILD_DIRECTORY = COPY_DIRECTORY / "build" / "release"
VIOLATION_PATTERN = re.compile(r'\bP[1-7]: [^"\n]+')
ASSERTION_PATTERN = re.compile(r"\S+: Failure")
SIMULATION_PROGRAM = "simulation_test"
TEST_TIMEOUT_SECONDS = 600


@dataclasses.dataclass(frozen=True)
class Edit:
    file: str
    original: str
    replacement: str


@dataclasses.dataclass(frozen=True)
class Mutant:
    name: str
    program: str
    test: str
    edits: list[Edit]


def load_mutant(name: str) -> Mutant:
    path = MUTANT_DIRECTORY / f"{name}.toml"
    if not path.exists():
        sys.exit(f"unknown mutant {name}: {path} does not exist")
    table = tomllib.loads(path.read_text())
    edits = [Edit(**edit) for edit in table["edits"]]
    return Mutant(name, table.get("program", SIMULATION_PROGRAM), table["test"], edits)


def check_edits(mutants: list[Mutant]) -> None:
    """Exits unless the original text of every edit occurs exactly once in its file."""
    errors = []
    for mutant in mutants:
        for edit in mutant.edits:
            path = PROJECT_DIRECTORY / edit.file
            count = path.read_text().count(edit.original) if path.exists() else 0
            if count != 1:
                errors.append(
                    f"{edit.file} contains {edit.original!r} {count} times, expected once; "
                    f"update tests/mutants/{mutant.name}.toml"
                )
    if errors:
        sys.exit("\n".join(errors))


def run_command(*command: str | Path, timeout: int | None = None) -> tuple[int, str]:
    """Runs a command in the copy and returns its exit code and its output."""
    result = subprocess.run(
        command, cwd=COPY_DIRECTORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True, timeout=timeout, check=False,
    )
    return result.returncode, result.stdout


def require_success(*command: str | Path) -> None:
    exit_code, output = run_command(*command)
    if exit_code != 0:
        sys.exit(f"{output}\n{' '.join(map(str, command))} exited with code {exit_code}")


def copy_sources() -> None:
    shutil.rmtree(COPY_DIRECTORY, ignore_errors=True)
    ignored = shutil.ignore_patterns("build", ".git", "node_modules")
    shutil.copytree(PROJECT_DIRECTORY, COPY_DIRECTORY, symlinks=True, ignore=ignored)
    # An edit often leaves a variable unused.
    require_success("cmake", "--preset", "release", "-DCMAKE_COMPILE_WARNING_AS_ERROR=OFF")


def build_programs(program: str, job_count: int) -> None:
    require_success(
        "ninja", "-C", BUILD_DIRECTORY, f"-j{job_count}", program, "fenceline-simulator"
    )


@contextlib.contextmanager
def apply_edits(edits: list[Edit]) -> Iterator[None]:
    sources = {edit.file: (COPY_DIRECTORY / edit.file).read_text() for edit in edits}
    for edit in edits:
        path = COPY_DIRECTORY / edit.file
        path.write_text(path.read_text().replace(edit.original, edit.replacement))
    yield
    for file, source in sources.items():
        (COPY_DIRECTORY / file).write_text(source)


def make_test_command(program: str, test_filter: str) -> list[str | Path]:
    return [BUILD_DIRECTORY / "bin" / program, f"--gtest_filter={test_filter}"]


def run_mutant(mutant: Mutant, job_count: int, seed_count: int) -> bool:
    """Prints the result for one mutant and returns whether its test caught it."""
    with apply_edits(mutant.edits):
        build_programs(mutant.program, job_count)
    command = make_test_command(mutant.program, mutant.test)
    exit_code, output = run_command(*command, timeout=TEST_TIMEOUT_SECONDS)
    pattern = VIOLATION_PATTERN if mutant.program == SIMULATION_PROGRAM else ASSERTION_PATTERN
    violation = pattern.search(output) if exit_code != 0 else None
    verdict = f"caught: {violation.group()}" if violation else f"SURVIVED\n{output}"
    print(f"{mutant.name}: {verdict}", flush=True)
    if seed_count > 0:
        _, output = run_command(
            BUILD_DIRECTORY / "bin" / "fenceline-simulator", f"--seeds=1..{seed_count}",
            f"--jobs={job_count}", f"--max-failures={seed_count}",
        )
        print(f"{mutant.name}: {output.splitlines()[-1]}", flush=True)
    return violation is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutants to run; all by default")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seeds", type=int, default=0,
                        help="also report how many of this many random seeds fail")
    parser.add_argument("--check-edits", action="store_true",
                        help="only check that the edits still match the sources")
    arguments = parser.parse_args()

    names = arguments.names or sorted(path.stem for path in MUTANT_DIRECTORY.glob("*.toml"))
    mutants = [load_mutant(name) for name in names]
    check_edits(mutants)
    if arguments.check_edits:
        return 0
    copy_sources()
    for program in sorted({mutant.program for mutant in mutants}):
        build_programs(program, arguments.jobs)
        tests = [mutant.test for mutant in mutants if mutant.program == program]
        require_success(*make_test_command(program, ":".join(tests)))
    caught_count = sum(run_mutant(mutant, arguments.jobs, arguments.seeds) for mutant in mutants)
    print(f"{caught_count} of {len(mutants)} mutants caught")
    return 0 if caught_count == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
