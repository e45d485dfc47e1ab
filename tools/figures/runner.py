"""Runs the benchmark programs and keeps their reports."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]
Workload = dict[str, Any]

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
# A shorter phase is a burst, whose duration is part of what is measured.
MIN_SCALED_PHASE_MS = 1000


def load_workload(name: str) -> Workload:
    workload: Workload = json.loads((SOURCE_DIRECTORY / f"workloads/{name}.json").read_text())
    return workload


def make_phases(orders_per_second: int, *durations_ms: int) -> Workload:
    """Returns a `phases` field. A report has exact percentiles for each phase."""
    return {"phases": [{"duration_ms": duration_ms, "orders_per_second": orders_per_second,
                        "arrival": "poisson"} for duration_ms in durations_ms]}


def scale_workload(workload: Workload, time_scale: float) -> Workload:
    def scale_times(fields: dict[str, Any]) -> dict[str, Any]:
        return {key: round(value * time_scale) if key.endswith("_ms") else value
                for key, value in fields.items()}

    return workload | {
        "phases": [scale_times(phase) if phase["duration_ms"] >= MIN_SCALED_PHASE_MS else phase
                   for phase in workload["phases"]],
        "faults": [scale_times(fault) for fault in workload["faults"]]}


@dataclass
class Runner:
    program_directory: Path
    baseline_directory: Path | None
    report_directory: Path
    time_scale: float
    run_count: int = 0

    def run_program(self, program: str, *arguments: str) -> str:
        """Returns standard output, and raises if the exit code is not 0."""
        return subprocess.check_output([self.program_directory / program, *arguments], text=True)

    def run_workload(self, workload: Workload, options: tuple[str, ...],
                     program: str = "fenceline-bench", is_baseline: bool = False) -> Report:
        directory = self.baseline_directory if is_baseline else self.program_directory
        assert directory, "is_baseline needs baseline_directory"
        self.run_count += 1
        report_path = self.report_directory / f"{self.run_count:03}-{workload['name']}.json"
        workload_path = report_path.with_suffix(".workload.json")
        workload_path.write_text(json.dumps(scale_workload(workload, self.time_scale)))
        report_path.write_text("")
        # A run with a violation exits with 1 and still writes its report.
        subprocess.run([directory / program, "--workload", workload_path, "--json", report_path,
                        *options], stdout=subprocess.DEVNULL)
        report_text = report_path.read_text()
        if not report_text:
            sys.exit(f"{program} wrote no report for {workload_path}")
        report: Report = json.loads(report_text)
        return report
