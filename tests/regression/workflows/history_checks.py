"""Reads the history from each source, and compares it with the ledger."""
import json
import re
from pathlib import Path

from cluster_harness import HTTP, wait_until
from deployment import Deployment, Server, State
from order_ledger import Ledger, Orders, format_slots, report_violation
from verdict import fail_setup

TIMEOUT_SECONDS = 90


def parse_orders(output: str) -> Orders:
    rows = map(json.loads, output.split("\n")[:-1])
    return {row["slot"]: row["payload"] for row in rows}


class HistoryChecks:
    def __init__(self, deployment: Deployment, ledger: Ledger) -> None:
        self.deployment, self.ledger = deployment, ledger

    def read_orders(self, *arguments: object) -> tuple[bool, Orders, str]:
        """Returns whether the command exited with 0, its orders and its error output."""
        exit_code, output, errors = self.deployment.run(*arguments, timeout=TIMEOUT_SECONDS)
        return exit_code == 0, parse_orders(output), errors

    def read_archive(self, path: Path) -> Orders:
        """Returns the orders of an undamaged archive or backup, which may be empty."""
        has_succeeded, orders, errors = self.read_orders("export", "--archive", path)
        if not has_succeeded and orders:
            report_violation(f"export of the undamaged {path} failed: {errors}")
        return orders

    def read_nodes(self) -> Orders:
        """Returns the orders from the first slot in `status` on, which retention may advance."""
        orders: Orders = {}
        errors = ""

        def try_read() -> bool:
            nonlocal orders, errors
            status = self.deployment.status()
            start = ("--from", status.get("first_slot"), "--generation", status.get("generation"))
            has_succeeded, orders, errors = self.read_orders(
                "tail", "--no-follow", "--json", "--timeout", 10, *start
            )
            return has_succeeded

        if not wait_until(try_read, TIMEOUT_SECONDS):
            report_violation(f"tail cannot read the retained history: {errors}")
        return orders

    def check_nodes(self) -> None:
        """Every order is on the nodes, unless it may have expired and the archive has it."""
        ledger, archive = self.ledger, self.deployment.archive
        missing_slots = ledger.find_missing_slots("tail", self.read_nodes())
        ledger.update_removable_slot()
        if max(missing_slots, default=0) > ledger.max_removable_slot:
            # `status` starts after the last lost range.
            missing_slots -= ledger.find_matching_slots(self.read_orders("inspect", "--json")[1])
        if unexpired_slots := {slot for slot in missing_slots if slot > ledger.max_removable_slot}:
            report_violation(f"the nodes lack the unexpired slots {format_slots(unexpired_slots)}")
        if held_slots := {slot for slot in missing_slots if slot >= archive.first_slot}:
            held_slots -= ledger.find_matching_slots(self.read_archive(archive.volume))
        if held_slots:
            report_violation(f"slots {format_slots(held_slots)} expired, and are not archived")

    def check_retention_rule(self, can_be_lifted: bool = False) -> None:
        """The site has the operator's last rule. A lifted rule is entered in the ledger."""
        max_bytes = None

        def has_rule() -> bool:
            nonlocal max_bytes
            max_bytes = (self.deployment.status().get("retention") or {}).get("max_bytes")
            return max_bytes == self.ledger.retention_bytes or (can_be_lifted and max_bytes == 0)

        if not wait_until(has_rule, TIMEOUT_SECONDS):
            report_violation(f"expected the rule {self.ledger.retention_bytes}; got {max_bytes}")

    def wait_for_complete_archive(self) -> None:
        """Needs a running mirror with the volume mounted."""
        archive = self.deployment.archive
        missing_slots: set[int] = set()

        def is_complete() -> bool:
            nonlocal missing_slots
            orders = self.read_orders("export", "--archive", archive.volume)[1]
            missing_slots = self.ledger.orders.keys() - self.ledger.find_matching_slots(orders)
            return max(missing_slots, default=0) < archive.first_slot

        if not wait_until(is_complete, TIMEOUT_SECONDS):
            report_violation(f"the archive lacks slots {format_slots(missing_slots)}")
        exit_code, output, errors = self.deployment.run("verify", "--archive", archive.volume)
        if exit_code != 0:
            report_violation(f"verify rejects the undamaged archive: {output}{errors}")

    def check_mirror_stream(self, timeout: float) -> None:
        """The mirrors may be unable to deliver an order, but deliver no other one in its slot."""
        generation = self.deployment.status().get("generation") or 0
        source = ("--source", "mirrors", "--mirror", self.deployment.archiver.id)
        start = ("--from", self.deployment.archive.first_slot, "--generation", generation)
        orders = self.read_orders(
            "tail", "--no-follow", "--json", "--timeout", timeout, *source, *start
        )[1]
        self.ledger.find_missing_slots("tail --source mirrors", orders)

    def read_mirror_metrics(self, mirror: Server) -> dict[str, int]:
        url = f"http://127.0.0.1:{mirror.get_port('metrics_port')}/metrics"
        text = ""

        def try_read() -> bool:
            nonlocal text
            try:
                text = HTTP.open(url, timeout=3).read().decode()
            except OSError:
                return False
            return "fenceline_serving" in text

        if not wait_until(try_read, TIMEOUT_SECONDS):
            fail_setup(f"{mirror.name} does not answer at {url}")
        pairs = re.findall(r"^fenceline_(\w+) (\d+)$", text, re.M)
        return {name: int(value) for name, value in pairs}

    def find_surviving_slots(self) -> set[int]:
        """Returns the acknowledged slots that a running server or the archive certainly holds."""
        deployment, ledger = self.deployment, self.ledger
        slots: set[int] = set()
        if any(node.state == State.RUNNING for node in deployment.site.memory_nodes):
            slots |= ledger.find_matching_slots(self.read_orders("inspect", "--json")[1])
        for mirror in deployment.list_mirrors():
            metrics = self.read_mirror_metrics(mirror) if mirror.state == State.RUNNING else {}
            is_contiguous = metrics.get("history_gaps") == 0
            if is_contiguous and metrics["history_generation"] >= ledger.lossy_generation:
                stored_slots = range(metrics["retention_slot"] + 1, metrics["trim_slot"] + 1)
                slots |= ledger.orders.keys() & stored_slots
        if not deployment.archive.is_destroyed:
            slots |= ledger.find_matching_slots(self.read_archive(deployment.archive.volume))
        return slots
