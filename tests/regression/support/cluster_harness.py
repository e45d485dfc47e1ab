"""Starts a cluster of real processes in the private namespaces of tests/regression/run."""
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

from verdict import fail_setup, fail_test

Node = tuple[str, int]
JsonObject = dict[str, Any]
# The exit code, or None after the timeout; standard output; standard error.
CommandResult = tuple[int | None, str, str]

BUILD_DIRECTORY = Path(os.environ["FENCELINE_BUILD"])
BIN = BUILD_DIRECTORY / "bin"
PIPE, NULL = subprocess.PIPE, subprocess.DEVNULL
NODES = [(kind, index) for kind in ("memory", "replica") for index in range(5)]
LIGHT = {"busy_poll_us": 0, "client_io_threads": 1}
SMALL = {**LIGHT, "checkpoint_interval_bytes": 1 << 20, "segment_bytes": 4 << 20}
# With the default timeouts, a stall of 40 ms starts a new epoch, and so writes a checkpoint.
STABLE = {**LIGHT, "leader_timeout_us": 2_000_000, "abort_timeout_us": 2_000_000}
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_base_ports = itertools.count(12000, 100)


def wait_until(predicate: Callable[[], object], timeout: float) -> float | None:
    """Returns the seconds until `predicate` held, or None after `timeout`."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > timeout:
            return None
        time.sleep(0.03)
    return max(round(time.monotonic() - start_time, 2), 0.01)


def get_program_path(name: str) -> str:
    """Returns the path of the program or shim that is built from programs/`name`.cpp."""
    return str(BUILD_DIRECTORY / "tests/regression" / name)


def get_script_command(name: str) -> list[str]:
    """Returns the command that runs programs/`name`.py."""
    return [sys.executable, str(Path(__file__).parent.parent / "programs" / f"{name}.py")]


class Process(subprocess.Popen[str]):
    def send_signal(self, sig: int) -> None:
        """Returns from SIGSTOP once the process has stopped.

        The kernel delivers it to one thread, and the others run until that thread is scheduled.
        """
        super().send_signal(sig)
        if sig == signal.SIGSTOP and self.returncode is None:
            with suppress(ChildProcessError):
                os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


class BenchRun(NamedTuple):
    process: Process
    report_path: Path

    def wait_for_report(self) -> JsonObject:
        errors = self.process.communicate()[1]
        if not self.report_path.exists():
            fail_test(f"fenceline-bench exited with {self.process.returncode}: {errors[-300:]}")
        return dict(json.loads(self.report_path.read_text()))


def read_line(process: Process) -> str:
    assert process.stdout is not None
    return process.stdout.readline().strip()


def write_line(process: Process, line: str) -> None:
    assert process.stdin is not None
    print(line, file=process.stdin, flush=True)


class Cluster:
    tolerable_replica_failures = 2

    def __init__(self, *options: str, clients: int = 16, tuning: Mapping[str, int] = LIGHT) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="fenceline-regression-"))
        self.dir, self.shm = self.root / "cluster", tempfile.mkdtemp(dir="/dev/shm")
        self.base = next(_base_ports)
        self.processes: list[Process] = []
        self.nodes: dict[Node, Process] = {}
        self.env: dict[str, str] = {}
        subprocess.run(
            [
                BIN / "fenceline",
                "init",
                self.dir,
                f"--clients={clients}",
                f"--base-port={self.base}",
                *options,
            ],
            check=True,
            stdout=NULL,
        )
        settings = "".join(f"{key} = {value}\n" for key, value in tuning.items())
        for path in self.dir.rglob("cluster.toml"):
            text = path.read_text().replace("[tuning]\n", "[tuning]\n" + settings)
            path.write_text(text.replace("/dev/shm", self.shm))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        if log_directory := os.environ.get("KEEP_LOGS"):
            os.makedirs(log_directory, exist_ok=True)
            for path in [*self.root.glob("*.log"), *self.root.glob("*.json")]:
                shutil.copy(path, log_directory)
        shutil.rmtree(self.root)
        shutil.rmtree(self.shm, ignore_errors=True)

    def popen(
        self, command: Iterable[object], env: Mapping[str, str] | None = None, **options: Any
    ) -> Process:
        environment = {**os.environ, **self.env, **(env or {})}
        self.processes.append(
            Process(
                list(map(str, command)), env=environment, text=True, errors="replace", **options
            )
        )
        return self.processes[-1]

    def spawn(
        self,
        *arguments: object,
        dir: Path | None = None,
        program: Path = BIN / "fenceline",
        **options: Any,
    ) -> Process:
        return self.popen([program, *arguments, "--cluster", dir or self.dir], **options)

    def run(
        self, *arguments: object, input: str = "", timeout: float = 30, **options: Any
    ) -> CommandResult:
        process = self.spawn(*arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE, **options)
        try:
            output, errors = process.communicate(input, timeout=timeout)
            return process.returncode, output, errors.strip()
        except subprocess.TimeoutExpired:
            process.kill()
            return (None, *process.communicate())

    def start(self, kind: str, index: int, **options: Any) -> None:
        with open(self.root / f"{kind}-{index}.log", "a") as log:
            self.nodes[kind, index] = self.spawn(
                kind, "--id", index, stdout=NULL, stderr=log, **options
            )

    def start_all(self) -> None:
        for node in NODES:
            if node not in self.nodes or self.nodes[node].poll() is not None:
                self.start(*node)
        if not wait_until(self.is_healthy, 30):
            fail_setup(f"the cluster did not become healthy: {self.states()}")

    def kill(self, kind: str, index: int) -> None:
        self.nodes[kind, index].kill()
        self.nodes[kind, index].wait()

    def log(self, kind: str, index: int) -> str:
        return (self.root / f"{kind}-{index}.log").read_text(errors="replace")

    def status(self) -> JsonObject:
        return dict(json.loads(self.run("status", "--json")[1] or "{}"))

    def states(self) -> str:
        status = self.status()
        return " ".join(
            node["state"] for key in ("replicas", "memory_nodes") for node in status.get(key, [])
        )

    def is_healthy(self) -> bool:
        status = self.status()
        expected_failures = {"replicas": self.tolerable_replica_failures, "memory_nodes": 2}
        return bool(status.get("committing") and status["tolerable_failures"] == expected_failures)

    def set_leader(self, index: int) -> bool:
        for _ in range(4):
            if self.status().get("leader") == index:
                return True
            self.run("admin", "transfer-leadership", "--to", index, timeout=5)
            time.sleep(0.3)
        return False

    def get_node_address(self, kind: str, index: int) -> str:
        return "127.0.0.1"

    def get(self, kind: str, index: int, path: str) -> tuple[int | None, str]:
        """Returns the HTTP status and the text of `path` on the node's metrics port."""
        port = self.base + {"replica": 30, "memory": 40, "mirror": 80}[kind] + index
        url = f"http://{self.get_node_address(kind, index)}:{port}/{path}"
        try:
            return 200, HTTP.open(url, timeout=3).read().decode()
        except OSError as error:
            return getattr(error, "code", None), ""

    def metrics(self, kind: str, index: int) -> dict[str, float]:
        pairs = re.findall(r"^fenceline_(\S+) (\S+)$", self.get(kind, index, "metrics")[1], re.M)
        return {name: float(value) for name, value in pairs}

    def count_replays(self) -> float:
        """Returns the replays of history that the five replicas have started since their starts."""
        return sum(self.metrics("replica", index)["history_replays_total"] for index in range(5))

    def submit(
        self, count: int = 1, size: int = 32, client: int = 0, timeout: float = 10, **options: Any
    ) -> CommandResult:
        orders = "".join(f"{number}".ljust(size, "x") + "\n" for number in range(count))
        arguments = ("submit", "--client", client, "--timeout", timeout)
        return self.run(*arguments, input=orders, timeout=timeout + 60, **options)

    def bench(
        self, seconds: float, rate: int, clients: int, size: int = 64, **fields: object
    ) -> BenchRun:
        """Starts fenceline-bench and waits for its first orders."""
        workload_path = self.root / f"bench{time.monotonic_ns()}.workload"
        report_path = workload_path.with_suffix(".json")
        phase = {
            "duration_ms": int(seconds * 1000),
            "orders_per_second": rate,
            "arrival": "poisson",
        }
        workload = {
            "clients": clients,
            "client_skew": {"distribution": "zipf", "exponent": 0.8},
            "payload_bytes": [{"size": size, "weight": 1}],
            "phases": [phase],
            **fields,
        }
        workload_path.write_text(json.dumps(workload))
        first_slot = self.status().get("last_slot") or 0
        arguments = ("--cluster", self.dir, "--workload", workload_path, "--json", report_path)
        process = self.popen([BIN / "fenceline-bench", *arguments], stdout=NULL, stderr=PIPE)

        def has_load_started() -> bool:
            return process.poll() is not None or (self.status().get("last_slot") or 0) > first_slot

        wait_until(has_load_started, 90)
        return BenchRun(process, report_path)


def is_clean(report: JsonObject) -> bool:
    return not report["violations"] and report["acknowledged"] == report["offered"] > 0


def run_checked(cluster: Cluster, *arguments: object, **options: Any) -> str:
    """Returns the command's standard output. A non-zero exit code is a set-up failure."""
    exit_code, output, errors = cluster.run(*arguments, **options)
    if exit_code != 0:
        fail_setup(f"{' '.join(map(str, arguments))} exited with {exit_code}: {errors[-400:]}")
    return output


def get_data_directory(cluster: Cluster, node_id: int) -> Path:
    return cluster.dir / "data" / f"memory-{node_id}"


def get_memory_states(cluster: Cluster) -> list[str]:
    return [node["state"] for node in cluster.status().get("memory_nodes", [])]


def wait_for_fast_path(cluster: Cluster) -> None:
    """A cluster can start on the backup path, and its change of path writes a checkpoint."""
    if not wait_until(lambda: cluster.status().get("path") == "fast", 60):
        fail_setup(f"the log is not on the fast path: {cluster.states()}")


class CrashOnlyCluster(Cluster):
    """Tolerates no liar, so an idle client sends an order without a proof of the log's time."""

    tolerable_replica_failures = 4

    def __init__(self, tuning: Mapping[str, int] = LIGHT) -> None:
        super().__init__("--max-byzantine-replicas", "0", tuning=tuning)
