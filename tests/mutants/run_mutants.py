#!/usr/bin/env python3
"""Checks that the simulator catches every mutant in this directory, after `scripts/build all`.

A mutant is a TOML file that lists source edits and names a test of simulation_test. The runner
compiles the files that the edits affect, links them with the rest of the release build, and runs
the test. A mutant is caught only if the test passes without the edits and reports a violated
promise with them; a failed assertion or a crash does not count. A mutant that breaks no numbered
promise names the `program` of its test, and then a failed assertion counts. One that edits an
inline function of a widely included header may list the `sources` that call it, and then only those
are compiled.

The mutants in workflows/ need real processes, and run_workflow_mutants.py runs them.
"""

import argparse
import dataclasses
import functools
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

MUTANT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = MUTANT_DIRECTORY.parent.parent
BUILD_DIRECTORY = PROJECT_DIRECTORY / "build" / "release"
VIOLATION_PATTERN = re.compile(r'\bP[1-7]: [^"\n]+')
ASSERTION_PATTERN = re.compile(r"\S+: Failure")
SIMULATION_PROGRAM = "simulation_test"
SEED_PROGRAM = "fenceline-simulator"
COMMAND_TIMEOUT_SECONDS = 900

Command = list[str]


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
    sources: list[str]
    counts_assertions: bool


def load_mutant(name: str) -> Mutant:
    path = MUTANT_DIRECTORY / f"{name}.toml"
    if not path.exists():
        sys.exit(f"unknown mutant {name}: {path} does not exist")
    table = tomllib.loads(path.read_text())
    edits = [Edit(**edit) for edit in table["edits"]]
    program = table.get("program", SIMULATION_PROGRAM)
    sources = table.get("sources", [])
    return Mutant(name, program, table["test"], edits, sources, "program" in table)


def list_mutants(pattern: str) -> list[str]:
    paths = sorted(MUTANT_DIRECTORY.glob(pattern))
    return [str(path.relative_to(MUTANT_DIRECTORY).with_suffix("")) for path in paths]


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
        errors += [
            f"{source} does not exist; update tests/mutants/{mutant.name}.toml"
            for source in mutant.sources
            if not (PROJECT_DIRECTORY / source).exists()
        ]
    if errors:
        sys.exit("\n".join(errors))


def run_command(*command: str | Path) -> tuple[int, str]:
    """Runs a command in the build directory and returns its exit code and its output."""
    result = subprocess.run(
        command, cwd=BUILD_DIRECTORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True, errors="replace", timeout=COMMAND_TIMEOUT_SECONDS, check=False,
    )
    return result.returncode, result.stdout


def require_success(*command: str | Path) -> str:
    exit_code, output = run_command(*command)
    if exit_code != 0:
        raise RuntimeError(f"{output}\n{command[0]} exited with code {exit_code}")
    return output


def get_argument(command: Command, option: str) -> str:
    return command[command.index(option) + 1]


def replace_argument(command: Command, option: str, value: str | Path) -> Command:
    index = command.index(option) + 1
    return [*command[:index], str(value), *command[index + 1:]]


@functools.cache
def resolve_build_path(path: str) -> Path:
    return (BUILD_DIRECTORY / path).resolve()


class Program:
    """The commands that build one program, and the files that each of its objects depends on."""

    def __init__(self, name: str) -> None:
        self.name = name
        lines = require_success("ninja", "-t", "commands", name).splitlines()
        self.link_command = shlex.split(lines[-1].split("&&")[1])
        commands = [shlex.split(line) for line in lines if " -c " in line]
        self.compile_commands = {get_argument(command, "-o"): command for command in commands}
        self.dependencies: dict[str, set[Path]] = {}
        for block in require_success("ninja", "-t", "deps", *self.compile_commands).split("\n\n"):
            if block.strip():
                heading, *paths = block.strip().splitlines()
                self.dependencies[heading.split(": ")[0]] = {
                    resolve_build_path(path.strip()) for path in paths
                }

    def build_mutant(self, mutant: Mutant, directory: Path, executor: Executor) -> Path:
        """Returns the path of the mutated program. The edited files go to `directory`."""
        edited_paths: dict[Path, Path] = {}
        for edit in mutant.edits:
            original_path = PROJECT_DIRECTORY / edit.file
            text = edited_paths.get(original_path, original_path).read_text()
            edited_path = edited_paths[original_path] = directory / edit.file
            edited_path.parent.mkdir(parents=True, exist_ok=True)
            edited_path.write_text(text.replace(edit.original, edit.replacement))
        trigger_paths = {PROJECT_DIRECTORY / source for source in mutant.sources} or edited_paths
        objects = {
            name: directory / f"{index}.o"
            for index, (name, paths) in enumerate(self.dependencies.items())
            if not paths.isdisjoint(trigger_paths)
        }

        def compile_object(name: str) -> None:
            command = self.compile_commands[name]
            source_path = resolve_build_path(get_argument(command, "-c"))
            command = replace_argument(command, "-c", edited_paths.get(source_path, source_path))
            command = replace_argument(command, "-o", objects[name])
            command = replace_argument(command, "-MF", objects[name].with_suffix(".d"))
            # An edit often leaves a variable unused.
            require_success(*command, "-w", "-iquote", directory / "src")

        list(executor.map(compile_object, objects))
        # An archive's member is linked only if no object before it defines its symbols.
        linker, *arguments = replace_argument(self.link_command, "-o", directory / self.name)
        arguments = [argument for argument in arguments if argument not in objects]
        executor.submit(require_success, linker, *objects.values(), *arguments).result()
        return directory / self.name


def run_mutant(
    mutant: Mutant, programs: dict[str, Program], executor: Executor, seed_count: int
) -> bool:
    """Prints the result for one mutant and returns whether its test caught it."""
    test_filter = f"--gtest_filter={mutant.test}"
    pattern = ASSERTION_PATTERN if mutant.counts_assertions else VIOLATION_PATTERN
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY, prefix="mutant-") as directory:
        try:
            original_path = BUILD_DIRECTORY / "bin" / mutant.program
            executor.submit(require_success, original_path, test_filter).result()
            path = programs[mutant.program].build_mutant(mutant, Path(directory), executor)
            exit_code, output = executor.submit(run_command, path, test_filter).result()
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            print(f"FAILED: {mutant.name}: {error}", flush=True)
            return False
        violation = pattern.search(output) if exit_code != 0 else None
        if violation:
            print(f"{mutant.name}: caught: {violation.group()}", flush=True)
        else:
            print(f"FAILED: {mutant.name}: survived\n{output}", flush=True)
        if seed_count > 0:
            path = programs[SEED_PROGRAM].build_mutant(mutant, Path(directory), executor)
            options = f"--seeds=1..{seed_count}", f"--max-failures={seed_count}", "--jobs=1"
            _, output = executor.submit(run_command, path, *options).result()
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

    names = arguments.names or list_mutants("**/*.toml" if arguments.check_edits else "*.toml")
    mutants = [load_mutant(name) for name in names]
    check_edits(mutants)
    if arguments.check_edits:
        return 0
    programs = {name: Program(name) for name in {SEED_PROGRAM, *(m.program for m in mutants)}}
    # The outer threads only wait for the commands that `executor` runs.
    with ThreadPoolExecutor(arguments.jobs) as executor, ThreadPoolExecutor(len(mutants)) as outer:
        results = outer.map(lambda m: run_mutant(m, programs, executor, arguments.seeds), mutants)
        caught_count = sum(results)
    print(f"{caught_count} of {len(mutants)} mutants caught")
    return 0 if caught_count == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
