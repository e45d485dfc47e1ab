"""Runs fenceline-recorder on a new cluster, and judges its record with fenceline-checker."""
import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from typing import NoReturn

from cluster_harness import BIN, NULL, PIPE, Cluster, JsonObject, Node, wait_until
from verdict import fail_setup, fail_test, finish

MAX_WAIT_MS = 5000
SAFETY_PROMISES = {"P1", "P2", "P3", "P4", "P6", "P7"}


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


class RecordedLoad:
    def __init__(self, cluster: Cluster, client_count: int, orders_per_second: int) -> None:
        """Starts the load, and waits for its first slot."""
        self.cluster = cluster
        self.faults: list[JsonObject] = []
        self.recorder = cluster.popen(
            [
                BIN / "fenceline-recorder",
                f"--cluster={cluster.dir}",
                f"--output={cluster.root / 'record'}",
                f"--clients={client_count}",
                f"--orders-per-second={orders_per_second}",
                "--reads-per-second=20",
                "--restarts-per-second=2",
                "--duration=300",
            ],
            stdout=NULL,
        )
        if not wait_until(lambda: cluster.status().get("last_slot"), 90):
            fail_setup("no order was committed within 90 s")

    @contextlib.contextmanager
    def pause_nodes(self, nodes: list[Node]) -> Iterator[None]:
        fault: JsonObject = {"effect": "down", "start_ms": get_time_ms()}
        fault["nodes"] = [f"{kind}-{index}" for kind, index in nodes]
        for node in nodes:
            self.cluster.nodes[node].send_signal(signal.SIGSTOP)
        yield
        fault["certain_start_ms"] = fault["certain_end_ms"] = get_time_ms()
        for node in nodes:
            self.cluster.nodes[node].send_signal(signal.SIGCONT)
        self.faults.append(fault | {"end_ms": get_time_ms()})

    def run_checker(self, *arguments: str) -> str:
        command = [str(BIN / "fenceline-checker"), *arguments]
        return subprocess.run(command, cwd=self.cluster.root, stdout=PIPE, text=True).stdout

    def judge_waits(self, ceiling_ms: int = MAX_WAIT_MS) -> NoReturn:
        """Stops the load and ends the test.

        A safety violation, an order's wait of `ceiling_ms` or a cluster that commits nothing
        afterwards is never an expected failure.
        """
        self.recorder.terminate()
        if exit_code := self.recorder.wait():
            fail_test(f"fenceline-recorder exited with {exit_code}")
        (self.cluster.root / "faults.json").write_text(json.dumps({"faults": self.faults}))
        (self.cluster.root / "summary").write_text(self.run_checker("summarize", "record"))
        verdict = json.loads(self.run_checker("judge", "--faults=faults.json", "summary"))
        print(json.dumps(verdict))
        if SAFETY_PROMISES & set(verdict["violations"]["evidence"]):
            fail_test("the checker reports a safety violation")
        wait_ms = verdict["longest_waits_ms"].get("order", 0)
        finish(
            wait_ms < MAX_WAIT_MS,
            f"expected no order to wait {MAX_WAIT_MS} ms; got {verdict['longest_waits_ms']} "
            f"and term {self.cluster.status().get('term')}",
            is_within_ceiling=MAX_WAIT_MS <= wait_ms < ceiling_ms
            and self.cluster.submit(timeout=30)[0] == 0,
        )
