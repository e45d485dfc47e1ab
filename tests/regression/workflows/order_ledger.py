"""The acknowledged orders, and the losses that the test's actions allow."""
import re
import time
from collections.abc import Iterable, Mapping
from typing import NamedTuple, NoReturn

from verdict import fail_test

# Payloads by slot.
Orders = dict[int, str]

ORDER_BYTES = 2000
CHECKPOINT_INTERVAL_BYTES = 1 << 16
# Upper bounds of what a retention rule counts: for an order, for a second of heartbeats, and for
# its removal of whole intervals.
MAX_STORED_ORDER_BYTES = 4500
MAX_IDLE_BYTES_PER_SECOND = 50_000
RETENTION_SLACK_BYTES = 6 * CHECKPOINT_INTERVAL_BYTES


def report_violation(message: str) -> NoReturn:
    fail_test(f"violation: {message}")


def format_slots(slots: Iterable[int]) -> str:
    ranges: list[list[int]] = []
    for slot in sorted(slots):
        if ranges and ranges[-1][1] == slot - 1:
            ranges[-1][1] = slot
        else:
            ranges.append([slot, slot])
    return ", ".join(f"{first} to {last}" for first, last in ranges) or "none"


class Order(NamedTuple):
    payload: str
    submission_time: float


class Ledger:
    def __init__(self) -> None:
        self.orders: dict[int, Order] = {}
        # Counts the submitted orders too, which may commit without an acknowledgment.
        self.max_possible_slot = 0
        # The limit of the operator's retention rule, or 0.
        self.retention_bytes = 0
        # A rule or `restore --from` may have removed the slots up to this one from the nodes.
        self.max_removable_slot = 0
        # The last slot that `restore --from` has omitted. Only the archive must keep those.
        self.max_omitted_slot = 0
        # The last generation that was not lossless.
        self.lossy_generation = 0

    def add_order(self, slot: int, order: Order) -> None:
        if self.orders.setdefault(slot, order) != order:
            report_violation(f"slot {slot} was acknowledged for two orders")

    def get_last_slot(self) -> int:
        return max(self.orders, default=0)

    def update_removable_slot(self) -> None:
        for slot, order in self.orders.items() if self.retention_bytes else ():
            later_bytes = (self.max_possible_slot - slot) * MAX_STORED_ORDER_BYTES
            idle_bytes = (time.monotonic() - order.submission_time) * MAX_IDLE_BYTES_PER_SECOND
            if later_bytes + idle_bytes + RETENTION_SLACK_BYTES > self.retention_bytes:
                self.max_removable_slot = max(self.max_removable_slot, slot)

    def omit_slots(self, last_slot: int) -> None:
        self.max_omitted_slot = max(self.max_omitted_slot, last_slot)
        self.max_removable_slot = max(self.max_removable_slot, last_slot)

    def find_matching_slots(self, orders: Orders) -> set[int]:
        return {slot for slot, order in self.orders.items() if orders.get(slot) == order.payload}

    def find_missing_slots(self, source: str, orders: Orders) -> set[int]:
        """Returns the acknowledged slots that `orders` lacks. Another payload is a violation."""
        missing_slots = self.orders.keys() - self.find_matching_slots(orders)
        if wrong_slots := missing_slots & orders.keys():
            report_violation(f"{source} has other orders in slots {format_slots(wrong_slots)}")
        return missing_slots

    def apply_report(
        self, output: str, surviving_slots: set[int], saved_orders: Mapping[int, str]
    ) -> int:
        """Checks the report of `accept-loss` or `promote`, and removes the orders that it gives up.

        Those may include no slot of `surviving_slots`, unless `saved_orders` has its order.
        Returns the last kept slot.
        """
        match = re.search(r"generation (\d+) keeps the first (\d+) slots", output)
        if not match:
            report_violation(f"expected a report with the last kept slot; got {output!r}")
        generation, kept_slot = map(int, match.groups())
        self.update_removable_slot()
        for slot in map(int, re.findall(r"rule had removed slots 1 to (\d+)", output)):
            if slot > self.max_removable_slot:
                report_violation(
                    f"the report calls slots 1 to {slot} expired; a rule could only remove slots "
                    f"up to {self.max_removable_slot}"
                )
        lost_slots = {slot for slot in self.orders if slot > kept_slot}
        for first, last in re.findall(r"The history lacks slots (\d+) to (\d+)", output):
            first_slot = max(int(first), self.max_omitted_slot + 1)
            lost_slots |= self.orders.keys() & range(first_slot, int(last) + 1)
        if match := re.search(r"that generation after slot (\d+) are lost", output):
            lost_slots |= {slot for slot in self.orders if slot > int(match[1])} - surviving_slots
        is_lossless = "No acknowledged order is lost" in output
        if is_lossless and lost_slots:
            report_violation(f"a lossless report omits slots {format_slots(lost_slots)}")
        saved_slots = self.find_matching_slots(dict(saved_orders))
        if wrongly_lost_slots := lost_slots & surviving_slots - saved_slots:
            report_violation(
                f"the report gives up slots {format_slots(wrongly_lost_slots)}, which a surviving "
                "source holds"
            )
        for slot in lost_slots:
            del self.orders[slot]
        if not is_lossless:
            self.lossy_generation, self.max_possible_slot = generation, kept_slot
            self.max_removable_slot = min(self.max_removable_slot, kept_slot)
            self.max_omitted_slot = min(self.max_omitted_slot, kept_slot)
        return kept_slot
