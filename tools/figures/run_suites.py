"""Runs benchmark suites, compares their figures with the targets, and draws the plots.

The experiments of a suite alternate, so that drift of the machine affects all of them alike. The
exit code is 1 if a run violated a promise; a missed target does not change it.
"""

import argparse
import sys
import time
from pathlib import Path

from baseline import BASELINE_COMMIT, build_baseline
from experiments import Results
from plots import plot_latency_against_load, plot_timelines
from runner import SOURCE_DIRECTORY, Runner
from suites import SUITES
from tables import format_suite

MIN_TIME_SCALE = 0.1


def run_suite(name: str, arguments: argparse.Namespace) -> tuple[str, int]:
    """Writes a suite's reports, table and plot. Returns the table and the number of violations."""
    start_time = time.monotonic()
    output_directory = arguments.output_directory
    runner = Runner(arguments.program_directory, arguments.baseline_directory,
                    output_directory / name, arguments.time_scale)
    runner.report_directory.mkdir(parents=True, exist_ok=True)
    suite = SUITES[name]()
    results: Results = {experiment: [] for experiment in suite}
    violation_count = 0
    for run_number in range(1, arguments.runs + 1):
        for experiment, reports in results.items():
            print(f"{name}, run {run_number}: {experiment.label}", file=sys.stderr)
            reports.append(experiment.run_once(runner))
            violation_count += len(reports[-1]["violations"])

    summary = (f"{format_suite(suite, results)}\n{name}: runs {arguments.runs}, time scale "
               f"{arguments.time_scale:g}, violations {violation_count}, "
               f"{time.monotonic() - start_time:.0f} s\n")
    (output_directory / f"{name}.md").write_text(summary)
    if name == "load":
        plot_latency_against_load(results, output_directory / "latency-against-load.png")
    elif name == "failover":
        plot_timelines(results, output_directory / "failover-timeline.png")
    return summary, violation_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES),
                        help="default: all")
    parser.add_argument("--runs", type=int, default=3, help="runs of each experiment; default: 3")
    parser.add_argument("--time-scale", type=float, default=1,
                        help="factor for the durations of phases, the times of faults, and the "
                             "share of the free disk space that the history suite fills")
    parser.add_argument("--output-directory", type=Path,
                        default=SOURCE_DIRECTORY / "build/benchmark")
    parser.add_argument("--program-directory", type=Path,
                        default=SOURCE_DIRECTORY / "build/release/bin")
    parser.add_argument("--baseline-commit", default=BASELINE_COMMIT,
                        help="the commit with which the baseline and targets suites compare; "
                             "default: the first complete version")
    parser.add_argument("--baseline-directory", type=Path,
                        help="the programs of the baseline commit; default: build them")
    arguments = parser.parse_args()
    if arguments.runs < 1:
        parser.error("--runs must be at least 1")
    if not arguments.time_scale >= MIN_TIME_SCALE:
        parser.error(f"--time-scale must be at least {MIN_TIME_SCALE}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if {"baseline", "targets"} & set(arguments.suites) and not arguments.baseline_directory:
        arguments.baseline_directory = build_baseline(arguments.baseline_commit)
    print(f"Reports, tables and plots go to {arguments.output_directory}", file=sys.stderr)
    summaries, violation_counts = zip(*(run_suite(name, arguments) for name in arguments.suites))
    print(*summaries, sep="\n", end="")
    return int(any(violation_counts))


if __name__ == "__main__":
    sys.exit(main())
