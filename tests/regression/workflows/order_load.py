"""Submits unique orders, and enters their acknowledgments in the ledger."""
import itertools
import json
import threading
import time
from contextlib import suppress
from pathlib import Path

from cluster_harness import PIPE, wait_until
from deployment import Deployment
from order_ledger import ORDER_BYTES, Ledger, Order, report_violation

TIMEOUT_SECONDS = 120
_order_numbers = itertools.count(1)


class Load:
    """One `submit` process, which gets `order_count` orders at intervals of `interval` seconds."""

    def __init__(
        self,
        deployment: Deployment,
        ledger: Ledger,
        order_count: int,
        interval: float = 0,
        client: int = 0,
        directory: Path | None = None,
    ) -> None:
        self._ledger = ledger
        self._orders: list[Order] = []
        self._output_path = deployment.make_path("acknowledgments")
        self._should_stop = threading.Event()
        arguments = ("submit", "--client", client, "--timeout", TIMEOUT_SECONDS)
        with open(self._output_path, "w") as output:
            self._process = deployment.spawn(
                *arguments, dir=directory, stdin=PIPE, stdout=output, stderr=PIPE
            )
        self._writer = threading.Thread(
            target=self._write_orders, args=(order_count, interval), daemon=True
        )
        self._writer.start()

    def _write_orders(self, order_count: int, interval: float) -> None:
        assert self._process.stdin is not None
        with suppress(BrokenPipeError), self._process.stdin as pipe:
            while len(self._orders) < order_count and not self._should_stop.wait(interval):
                payload = f"order-{next(_order_numbers)}-".ljust(ORDER_BYTES, "x")
                self._orders.append(Order(payload, time.monotonic()))
                self._ledger.max_possible_slot += 1
                print(payload, file=pipe, flush=True)

    def _record_acknowledgments(self) -> None:
        # A killed process can leave a partial last line.
        for row in map(json.loads, self._output_path.read_text().split("\n")[:-1]):
            self._ledger.add_order(row["slot"], self._orders[row["line"] - 1])

    def wait_for_acknowledgment(self, timeout: float = TIMEOUT_SECONDS) -> bool:
        return bool(wait_until(lambda: self._output_path.stat().st_size, timeout))

    def wait_for_exit(self) -> None:
        """Every order must be acknowledged."""
        assert self._process.stderr is not None
        errors = self._process.stderr.read()
        if self._process.wait() != 0:
            report_violation(f"submit exited with {self._process.returncode}: {errors}")
        self._record_acknowledgments()

    def finish(self) -> None:
        """Submits no further order. Every earlier one must be acknowledged."""
        self._should_stop.set()
        self.wait_for_exit()

    def abort(self) -> None:
        self._should_stop.set()
        self._process.kill()
        self._process.wait()
        self._writer.join()
        self._record_acknowledgments()
