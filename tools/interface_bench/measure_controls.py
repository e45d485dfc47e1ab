"""Measures a flood's effect on other clients, and the delay of a halt, on a local cluster.

Usage: /usr/bin/python3 tools/interface_bench/measure_controls.py flood|halt [BASE_PORT]
"""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

ROOT = Path(__file__).parents[2]
PROGRAM, BENCH = ROOT / "build/release/bin/fenceline", ROOT / "build/release/bin/fenceline-bench"
FLOODER, FLOOD_LIMIT = 2000, 10_000
HALTED_CLIENT_COUNT = 10_000


@contextmanager
def run_process(*command: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_command(directory: Path, *arguments: object) -> str:
    command = [PROGRAM, *arguments, "--cluster", directory]
    return subprocess.check_output(list(map(str, command)), text=True)


def list_clients(directory: Path) -> list[dict[str, Any]]:
    return list(json.loads(run_command(directory, "admin", "list-clients", "--json"))["clients"])


@contextmanager
def run_load(
    directory: Path, duration_ms: int, **fields: object
) -> Iterator[subprocess.Popen[str]]:
    """Runs the load of workloads/peak.json, with `fields` replaced."""
    workload = json.loads((ROOT / "workloads/peak.json").read_text()) | fields
    workload["phases"][0]["duration_ms"] = duration_ms
    (directory / "load.json").write_text(json.dumps(workload))
    files = ("--workload", directory / "load.json", "--json", directory / "report.json")
    with run_process(BENCH, "--cluster", directory, *files, stdout=DEVNULL) as process:
        yield process


def measure_latency(directory: Path, name: str) -> None:
    with run_load(directory, 4000) as load:
        time.sleep(4)
        flood_rate = list_clients(directory)[FLOODER]["rate"]["orders_per_second"]
        load.wait()
    latency = json.loads((directory / "report.json").read_text())["ack_latency_us"]
    print(f"{name}: flooder {flood_rate}/s, others' p50 {latency['p50']} p99 {latency['p99']} us")


def measure_flood(directory: Path) -> None:
    measure_latency(directory, "no flood")
    limit_command = ("admin", "set-limit", "--client", FLOODER)
    run_command(directory, *limit_command, "--orders-per-second", FLOOD_LIMIT)
    submit_command = (PROGRAM, "submit", "--cluster", directory, "--client", FLOODER)
    with (
        run_process("yes", "x" * 64, stdout=PIPE) as lines,
        run_process(*submit_command, stdin=lines.stdout, stdout=DEVNULL, stderr=DEVNULL),
    ):
        measure_latency(directory, "limited flood")
        run_command(directory, *limit_command)
        measure_latency(directory, "unlimited flood")


def measure_halt(directory: Path) -> None:
    with run_load(directory, 60_000, clients=HALTED_CLIENT_COUNT, should_share_links=True):
        while list_clients(directory)[0]["rate"]["orders_per_second"] == 0:
            time.sleep(0.5)
        start_time = time.time()
        run_command(directory, "admin", "suspend-client", "--all")
        exit_delay = time.time() - start_time
    last_slot = json.loads(run_command(directory, "status", "--json"))["last_slot"]
    lines = run_command(directory, "tail", "--from", last_slot, "--no-follow", "--events", "--json")
    closes = [row for row in map(json.loads, lines.splitlines()) if row.get("cause") == "suspended"]
    log_delay = closes[-1]["timestamp_ns"] / 1e9 - start_time
    print(
        f"halt: {len(closes)} closes in the log after {log_delay * 1e3:.0f} ms, "
        f"exit after {exit_delay * 1e3:.0f} ms"
    )


def main() -> None:
    measure, client_count = {
        "flood": (measure_flood, FLOODER + 1),
        "halt": (measure_halt, HALTED_CLIENT_COUNT),
    }[sys.argv[1]]
    base_port = sys.argv[2] if len(sys.argv) > 2 else "7200"
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent) / "cluster"
        options = ("--clients", str(client_count), "--base-port", base_port)
        subprocess.run([PROGRAM, "init", directory, *options], check=True, stdout=DEVNULL)
        with run_process(PROGRAM, "dev", directory, stdout=PIPE, stderr=DEVNULL) as cluster:
            assert cluster.stdout and any("ready" in line for line in cluster.stdout)
            measure(directory)


if __name__ == "__main__":
    main()
