#!/usr/bin/python3
"""The example's order book in Python, for `fenceline-engine-bench --engine`."""

import argparse
import heapq
import json

from fenceline import (
    DeliveredOrder,
    Engine,
    EngineApplication,
    EngineOutput,
    SessionCloseCause,
    SessionEvent,
)

# Price, negated for bids, slot, client and order number: the smallest one matches first.
HeapEntry = tuple[int, int, int, int]


class OrderBook(EngineApplication):
    """It trusts its payloads. A cancelled order leaves its heap at the top, or in a compaction."""

    def __init__(self) -> None:
        self.load_state(b"[]")

    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        fields = order.payload.split()
        resting_orders = self.resting_orders
        if fields[0] == b"CANCEL":
            resting_orders.pop((order.client_id, int(fields[1])), None)
            return
        is_buy, quantity, price = fields[0] == b"BUY", int(fields[1]), int(fields[2])
        rank = -price if is_buy else price
        opposite_side = self.sides[not is_buy]
        while quantity and opposite_side and opposite_side[0][0] <= -rank:
            resting_rank, _, client_id, order_number = opposite_side[0]
            resting = resting_orders.get((client_id, order_number))
            if resting:
                traded_quantity = min(quantity, resting[1])
                terms = b"%d %d" % (traded_quantity, abs(resting_rank))
                parties = (order.client_id, order.order_number), (client_id, order_number)
                for recipient_id, number in parties if is_buy else reversed(parties):
                    output.send_message(recipient_id, b"FILL %d %s" % (number, terms))
                quantity -= traded_quantity
                resting[1] -= traded_quantity
                if resting[1]:
                    continue
                del resting_orders[client_id, order_number]
            heapq.heappop(opposite_side)
        if quantity:
            resting_orders[order.client_id, order.order_number] = [rank, quantity, order.slot]
            heapq.heappush(
                self.sides[is_buy], (rank, order.slot, order.client_id, order.order_number)
            )

    def apply_session_event(self, event: SessionEvent, output: EngineOutput) -> None:
        if not event.is_open and event.cause != SessionCloseCause.HANDED_OVER:
            for key in [key for key in self.resting_orders if key[0] == event.client_id]:
                del self.resting_orders[key]
                output.send_message(event.client_id, b"CANCELLED %d" % key[1])

    def flush_effects(self) -> None:
        if sum(map(len, self.sides)) > 2 * len(self.resting_orders) + 4096:
            self.build_sides()

    def save_state(self) -> bytes:
        return json.dumps(list(self.resting_orders.items())).encode()

    def load_state(self, state: bytes) -> None:
        # The rank, the quantity and the slot, by client and order number.
        self.resting_orders: dict[tuple[int, int], list[int]] = {
            (key[0], key[1]): order for key, order in json.loads(state)
        }
        self.build_sides()

    def build_sides(self) -> None:
        # The asks and the bids.
        self.sides: list[list[HeapEntry]] = [[], []]
        for key, (rank, _, slot) in self.resting_orders.items():
            heapq.heappush(self.sides[rank < 0], (rank, slot, *key))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--cluster", "--snapshot"):
        parser.add_argument(name, required=True)
    for name in ("--client", "--snapshot-period-ms", "--last-slot"):
        parser.add_argument(name, type=int, required=True)
    arguments = parser.parse_args()
    with Engine(
        arguments.cluster,
        OrderBook(),
        client_id=arguments.client,
        snapshot_path=arguments.snapshot,
        snapshot_period=arguments.snapshot_period_ms / 1000,
        last_slot=arguments.last_slot,
    ) as engine:
        summary = engine.run()
    print(json.dumps({**summary.status._asdict(), "digest": summary.digest}))
