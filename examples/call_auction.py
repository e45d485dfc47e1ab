#!/usr/bin/python3
"""A matching engine in Python: a call auction for one unit per order.

The first order, "BUY <price>" or "SELL <price>", starts a round. One second later in log time, the
crossing orders trade at one price. Each order gets "FILL <order number> <price>" or
"CANCELLED <order number>".

Usage: call_auction.py CLUSTER_DIRECTORY CLIENT_ID SNAPSHOT_PATH
"""

import json
import re
import sys
from typing import NamedTuple

from fenceline import (
    DeliveredOrder,
    Engine,
    EngineApplication,
    EngineOutput,
    FencelineError,
    TimerEvent,
)

ROUND_NS = 1_000_000_000
ROUND_TIMER_ID = 0
ORDER_PATTERN = re.compile(rb"(BUY|SELL) (\d{1,9})")


class Order(NamedTuple):
    is_buy: bool
    price: int
    client_id: int
    order_number: int


class CallAuction(EngineApplication):
    def __init__(self) -> None:
        self.orders: list[Order] = []

    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        fields = ORDER_PATTERN.fullmatch(order.payload)
        if fields is None:
            output.send_message(order.client_id, b"REJECTED %d" % order.order_number)
            return
        if not self.orders:
            output.set_timer(ROUND_TIMER_ID, order.timestamp_ns + ROUND_NS)
        is_buy, price = fields[1] == b"BUY", int(fields[2])
        self.orders.append(Order(is_buy, price, order.client_id, order.order_number))

    def apply_timer(self, timer: TimerEvent, output: EngineOutput) -> None:
        # The sort is stable, so the earlier of two orders with one price has priority.
        bids = sorted((bid for bid in self.orders if bid.is_buy), key=lambda bid: -bid.price)
        asks = sorted((ask for ask in self.orders if not ask.is_buy), key=lambda ask: ask.price)
        trade_count = sum(bid.price >= ask.price for bid, ask in zip(bids, asks))
        for order in bids[:trade_count] + asks[:trade_count]:
            price = (bids[trade_count - 1].price + asks[trade_count - 1].price) // 2
            output.send_message(order.client_id, b"FILL %d %d" % (order.order_number, price))
        for order in bids[trade_count:] + asks[trade_count:]:
            output.send_message(order.client_id, b"CANCELLED %d" % order.order_number)
        self.orders.clear()

    def save_state(self) -> bytes:
        return json.dumps(self.orders).encode()

    def load_state(self, state: bytes) -> None:
        self.orders = [Order(*fields) for fields in json.loads(state)]


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    try:
        with Engine(
            sys.argv[1], CallAuction(), client_id=int(sys.argv[2]), snapshot_path=sys.argv[3]
        ) as engine:
            summary = engine.run()
    except FencelineError as error:
        sys.exit(f"error: {error}")
    print(json.dumps({**summary.status._asdict(), "digest": summary.digest}))
