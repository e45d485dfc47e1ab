#!/usr/bin/env python3
"""Measures the latency of `peak` on disk beside history commands, or on an aged history index.

It starts a local cluster under TMPDIR, and prints p50, p99 and p99.9 of each phase in microseconds.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent.parent
DEFAULT_BIN_DIRECTORY = PROJECT_DIRECTORY / "build/release/bin"
MAX_CHECKPOINT_COUNT = 4096
RETENTION_BYTES = 256 << 20
# At `peak`, the log reaches its first recycled segment within this time.
RECYCLING_WARMUP_SECONDS = 15
PHASE_SECONDS = 4
STATUS_TIMEOUT_SECONDS = 60
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(self, options: argparse.Namespace, root: Path) -> None:
        self.options = options
        self.root = root
        self.directory = root / "cluster"
        program = options.bin_directory / "fenceline"
        arguments = ["--clients", "2000", "--base-port", str(options.base_port)]
        run_checked([str(program), "init", str(self.directory), *arguments])

    def make_command(self, *arguments: str) -> list[str]:
        program = str(self.options.bin_directory / "fenceline")
        return [program, *arguments, "--cluster", str(self.directory)]

    def make_retention_command(self, max_bytes: int) -> list[str]:
        return self.make_command("admin", "set-retention", "--force", f"--max-bytes={max_bytes}")

    def get_last_slot(self) -> int | None:
        status = subprocess.run(self.make_command("status", "--json"), capture_output=True)
        return json.loads(status.stdout)["last_slot"] if status.returncode == 0 else None

    def count_checkpoints(self) -> int:
        """Returns the size of the smallest history index."""
        config = tomllib.loads((self.directory / "cluster.toml").read_text())
        counts = []
        for node in config["memory_nodes"]:
            with HTTP.open(f"http://{node['host']}:{node['metrics_port']}/metrics") as response:
                text = response.read().decode()
            counts += re.findall(r"(?m)^fenceline_history_checkpoints\S* (\d+)", text)
        return min(map(int, counts))

    def wait_for_slot(self, min_slot: int) -> int:
        deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
        while (slot := self.get_last_slot()) is None or slot < min_slot:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the last slot is {slot}, expected at least {min_slot}")
            time.sleep(0.02)
        return slot

    @contextlib.contextmanager
    def run_nodes(self, checkpoint_interval_bytes: int | None = None) -> Iterator[None]:
        path = self.directory / "cluster.toml"
        original = path.read_text()
        if checkpoint_interval_bytes is not None:
            setting = f"checkpoint_interval_bytes = {checkpoint_interval_bytes}"
            path.write_text(re.sub(r"(?m)^#? ?checkpoint_interval_bytes =.*", setting, original))
        program = self.options.bin_directory / "fenceline"
        with start_process([str(program), "dev", str(self.directory)]):
            self.wait_for_slot(0)
            yield
        path.write_text(original)

    def make_load_command(self, client_count: int, rate: int, durations: list[int]) -> list[str]:
        workload = json.loads((PROJECT_DIRECTORY / "workloads/peak_all_day.json").read_text())
        workload["clients"] = client_count
        workload["phases"] = [
            {"duration_ms": 1000 * seconds, "orders_per_second": rate, "arrival": "poisson"}
            for seconds in durations
        ]
        (self.root / "workload.json").write_text(json.dumps(workload))
        return [
            str(self.options.bin_directory / "fenceline-bench"),
            f"--cluster={self.directory}",
            f"--workload={self.root / 'workload.json'}",
            f"--json={self.root / 'report.json'}",
        ]

    def measure_phases(self, warmup_seconds: int, commands: dict[str, list[str]]) -> None:
        """Runs each command during one phase of the load, and ends it with that phase."""
        durations = [warmup_seconds] + [PHASE_SECONDS] * len(commands)
        first_slot = self.wait_for_slot(0)
        with start_process(self.make_load_command(2000, self.options.rate, durations)) as load:
            self.wait_for_slot(first_slot + 1)
            time.sleep(warmup_seconds)
            for name, command in commands.items():
                with start_process(command) as process:
                    time.sleep(PHASE_SECONDS)
                    if process.poll() not in (None, 0):
                        raise RuntimeError(f"{name} exited with {process.returncode}")
            load.wait()
        report = json.loads((self.root / "report.json").read_text())
        for name, phase in zip(commands, report["phases"][1:], strict=True):
            print(name, *(round(phase["ack_latency_us"][key]) for key in ("p50", "p99", "p999")))
        print("violations", len(report["violations"]), "steal_percent", report["steal_percent"])


def run_checked(command: list[str]) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def start_process(command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def measure_commands(cluster: Cluster) -> None:
    commands = {
        "steady": ["true"],
        "verify": cluster.make_command("verify"),
        "backup": cluster.make_command("backup", f"--output={cluster.root / 'backup'}"),
        "tighten": cluster.make_retention_command(RETENTION_BYTES // 8),
    }
    with cluster.run_nodes():
        run_checked(cluster.make_retention_command(RETENTION_BYTES))
        cluster.measure_phases(RECYCLING_WARMUP_SECONDS, commands)


def measure_aged_index(cluster: Cluster) -> None:
    with cluster.run_nodes():
        cluster.measure_phases(2, {"new": ["true"]})
    with cluster.run_nodes(checkpoint_interval_bytes=256):
        while cluster.count_checkpoints() < MAX_CHECKPOINT_COUNT:
            run_checked(cluster.make_load_command(4, 1000, [10]))
    with cluster.run_nodes():
        cluster.measure_phases(2, {f"aged-{index}": ["true"] for index in range(3)})


def main() -> None:
    suites = {"commands": measure_commands, "aged": measure_aged_index}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=suites)
    parser.add_argument("--bin-directory", type=Path, default=DEFAULT_BIN_DIRECTORY)
    parser.add_argument("--base-port", type=int, default=21000)
    parser.add_argument("--rate", type=int, default=300_000, help="orders per second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="fenceline-maintenance-") as root:
        suites[options.suite](Cluster(options, Path(root)))


if __name__ == "__main__":
    main()
