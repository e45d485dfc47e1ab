"""Measures restart time, seek time and RSS while the history of one cluster grows."""

import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import median
from urllib.request import urlopen

from experiments import Experiment
from runner import Report, Runner, load_workload, make_phases

NODES_PER_ROLE = 5
# From the base port to the metrics port of node 0.
METRICS_PORT_OFFSETS = {"replica": 30, "memory": 40}
TIMEOUT_SECONDS = 60
RESTART_COUNT = 3
SEEK_COUNT = 15
FILL_ORDERS_PER_SECOND = 1_000_000
MAX_ORDER_COUNT = 2_000_000_000
# On all memory nodes together, with a margin.
DISK_BYTES_PER_ORDER = 600
# Of the long history to the short one.
LENGTH_RATIO = 16


class Cluster:
    """A cluster in a temporary directory. `exit_stack` kills its nodes and removes its files."""

    def __init__(self, runner: Runner, exit_stack: ExitStack) -> None:
        self.runner = runner
        self.exit_stack = exit_stack
        directory = exit_stack.enter_context(tempfile.TemporaryDirectory())
        self.option = f"--cluster={directory}/cluster"
        self.base_port = int(runner.run_program("fenceline-reserve-ports", str(os.getpid())))
        runner.run_program("fenceline", "init", f"{directory}/cluster", "--clients=16",
                           f"--base-port={self.base_port}")
        config_path = Path(directory, "cluster/cluster.toml")
        config_path.write_text(config_path.read_text().replace("/dev/shm", directory))
        self.nodes = {(role, index): self.start_process(role, f"--id={index}")
                      for role in ("memory", "replica") for index in range(NODES_PER_ROLE)}
        self.wait_for_metric("replica", "committing")

    def start_process(self, *arguments: str) -> subprocess.Popen[bytes]:
        process = self.exit_stack.enter_context(subprocess.Popen(
            [self.runner.program_directory / "fenceline", *arguments, self.option],
            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.exit_stack.callback(process.kill)
        return process

    def wait_for_metric(self, role: str, name: str) -> float:
        """Returns a metric of node 0 of `role`, once it is positive."""
        url = f"http://127.0.0.1:{self.base_port + METRICS_PORT_OFFSETS[role]}/metrics"
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError), urlopen(url, timeout=TIMEOUT_SECONDS) as response:
                match = re.search(rf"^fenceline_{name} (\S+)", response.read().decode(), re.M)
                if match and float(match[1]) > 0:
                    return float(match[1])
            time.sleep(0.002)
        raise TimeoutError(f"{name} of {role}-0 is not positive after {TIMEOUT_SECONDS} s")

    def append_orders(self, order_count: int) -> Report:
        phases = make_phases(FILL_ORDERS_PER_SECOND, 1000 * order_count // FILL_ORDERS_PER_SECOND)
        return self.runner.run_workload(load_workload("few_clients_2m") | phases, (self.option,))

    def measure_restart_ms(self) -> float:
        self.nodes["memory", 0].kill()
        self.nodes["memory", 0].wait()
        start_time = time.monotonic()
        self.nodes["memory", 0] = self.start_process("memory", "--id=0")
        self.wait_for_metric("memory", "voting")
        return 1000 * (time.monotonic() - start_time)

    def measure_seek_ms(self, slot: int) -> float:
        start_time = time.monotonic()
        process = self.start_process("tail", f"--from={slot}")
        if not (process.stdout and process.stdout.read(1)):
            raise RuntimeError(f"`fenceline tail --from={slot}` printed no order")
        process.kill()
        return 1000 * (time.monotonic() - start_time)

    def measure_history(self) -> dict[str, float]:
        # A new term starts with a checkpoint, so every restart scans equally little of the log.
        self.runner.run_program("fenceline", "admin", "transfer-leadership", self.option)
        last_slot = int(self.wait_for_metric("replica", "last_slot"))
        slots = random.Random(1).sample(range(1, last_slot), SEEK_COUNT)
        return {
            "orders": last_slot,
            "disk_bytes_per_order": self.wait_for_metric("memory", "history_bytes") / last_slot,
            "memory_rss_mib": self.wait_for_metric("memory", "resident_bytes") / 2**20,
            "replica_rss_mib": self.wait_for_metric("replica", "resident_bytes") / 2**20,
            "seek_ms": median(map(self.measure_seek_ms, slots)),
            "restart_ms": median(self.measure_restart_ms() for _ in range(RESTART_COUNT))}


class HistoryGrowth(Experiment):
    """Reports on a `short` history, and on a `long` one that fills most of the free disk space."""

    def run_once(self, runner: Runner) -> Report:
        # The runner multiplies the order counts by time_scale.
        size_bytes = int(shutil.disk_usage(tempfile.gettempdir()).free / max(1, runner.time_scale))
        short_count = min(size_bytes // DISK_BYTES_PER_ORDER, MAX_ORDER_COUNT) // LENGTH_RATIO
        with ExitStack() as exit_stack:
            cluster = Cluster(runner, exit_stack)
            violations = cluster.append_orders(short_count)["violations"]
            short = cluster.measure_history()
            report = cluster.append_orders((LENGTH_RATIO - 1) * short_count)
            long = cluster.measure_history()
        return report | {"short": short, "long": long,
                         "violations": violations + report["violations"]}
