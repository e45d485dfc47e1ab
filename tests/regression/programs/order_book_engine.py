"""A price-time order book with expiry timers, a periodic timer and cancel-on-disconnect.

Orders: "N token B|S price quantity lifetime_ms", "C token", "P count size" (count messages of size
bytes). Usage: order_book_engine.py CLUSTER_DIRECTORY JSON_OF_ENGINE_OPTIONS
"""
import json
import logging
import sys

from fenceline import (
    DeliveredOrder, Engine, EngineApplication, EngineOutput, FencelineError, SessionCloseCause,
    SessionEvent, TimerEvent,
)

STATISTICS_TIMER_ID = 0
STATISTICS_PERIOD_NS = 700_000_000

# The timer identifier, client identifier, token, whether it buys, price and quantity.
RestingOrder = list[int]


class OrderBook(EngineApplication):
    def __init__(self) -> None:
        self.load_state(b'{"orders": [], "next_id": 1, "volume": 0, "first_client": null}')

    def save_state(self) -> bytes:
        return json.dumps({"orders": list(self.orders.values()), "next_id": self.next_id,
                           "volume": self.volume, "first_client": self.first_client}).encode()

    def load_state(self, state: bytes) -> None:
        fields = json.loads(state)
        self.orders: dict[int, RestingOrder] = {order[0]: order for order in fields["orders"]}
        self.next_id, self.volume = fields["next_id"], fields["volume"]
        self.first_client = fields["first_client"]

    def remove_order(self, order: RestingOrder, text: bytes, output: EngineOutput) -> None:
        del self.orders[order[0]]
        output.cancel_timer(order[0])
        output.send_message(order[1], b"%s %d" % (text, order[2]))

    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        if self.first_client is None:
            self.first_client = order.client_id
            output.set_timer(STATISTICS_TIMER_ID, order.timestamp_ns + STATISTICS_PERIOD_NS)
        fields = order.payload.split()
        if fields[:1] == [b"P"]:
            for index in range(int(fields[1])):
                output.send_message(
                    order.client_id, (b"%d %d " % (order.slot, index)).ljust(int(fields[2]), b"x")
                )
        elif fields[:1] == [b"C"]:
            for resting in list(self.orders.values()):
                if resting[1] == order.client_id and resting[2] == int(fields[1]):
                    self.remove_order(resting, b"CANCELLED", output)
        elif fields[:1] == [b"N"]:
            token, is_buy = int(fields[1]), fields[2] == b"B"
            price, quantity, lifetime_ms = map(int, fields[3:6])
            output.send_message(order.client_id, b"ACCEPTED %d %d" % (token, order.slot))
            sign = 1 if is_buy else -1
            crossing = [resting for resting in self.orders.values()
                        if resting[3] != is_buy and sign * resting[4] <= sign * price]
            for resting in sorted(crossing, key=lambda resting: (sign * resting[4], resting[0])):
                if quantity == 0:
                    break
                traded = min(quantity, resting[5])
                quantity, resting[5] = quantity - traded, resting[5] - traded
                self.volume += traded
                for client_id, order_token in ((order.client_id, token), (resting[1], resting[2])):
                    output.send_message(
                        client_id,
                        b"FILL %d %d %d %d" % (order_token, traded, resting[4], order.slot),
                    )
                if resting[5] == 0:
                    del self.orders[resting[0]]
                    output.cancel_timer(resting[0])
            if quantity > 0:
                self.orders[self.next_id] = [
                    self.next_id, order.client_id, token, is_buy, price, quantity,
                ]
                output.set_timer(self.next_id, order.timestamp_ns + lifetime_ms * 1_000_000)
                self.next_id += 1

    def apply_timer(self, timer: TimerEvent, output: EngineOutput) -> None:
        if timer.timer_id == STATISTICS_TIMER_ID:
            output.send_message(
                self.first_client, b"VOLUME %d %d" % (self.volume, timer.timestamp_ns)
            )
            output.set_timer(STATISTICS_TIMER_ID, timer.timestamp_ns + STATISTICS_PERIOD_NS)
        else:
            self.remove_order(self.orders[timer.timer_id], b"EXPIRED", output)

    def apply_session_event(self, event: SessionEvent, output: EngineOutput) -> None:
        if not event.is_open and event.cause is not SessionCloseCause.HANDED_OVER:
            for resting in list(self.orders.values()):
                if resting[1] == event.client_id:
                    self.remove_order(resting, b"DISCONNECTED", output)


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    try:
        with Engine(sys.argv[1], OrderBook(), **json.loads(sys.argv[2])) as engine:
            summary = engine.run()
    except FencelineError as error:
        sys.exit(f"error: {error.code.name}: {error}")
    print(json.dumps({**summary.status._asdict(), "digest": summary.digest}), file=sys.stderr)
