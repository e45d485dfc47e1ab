"""A replaced `combined` connection must not get answers for orders that it sent and that never
commit (GW5, P5).

Gateway 0 is paused for about 1 s. The member's orders wait there while its backup logs in on
gateway 1 and sends other orders. `--control` uses the `answers` stream.
"""
import signal
import struct
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ATTEMPT_COUNT = 10
ORDER_COUNT = 3

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers" if IS_CONTROL else "combined"}, engines=[9])
    gateways = [Gateway(cluster, index) for index in range(2)]
    answered_orders: list[tuple[int, str]] = []
    for attempt in range(ATTEMPT_COUNT):
        for gateway in gateways:
            gateway.wait_until_healthy()
        primary = gateways[0].log_in(1)
        primary_orders = [f"BUY {index + 1} {100 + attempt}" for index in range(1 + ORDER_COUNT)]
        primary.send_orders(primary_orders[:1])
        if not primary.wait_for_messages(1):
            fail_setup(f"the first order got no answer: {primary.describe_state()}")
        gateways[0].process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        primary.send_orders(primary_orders[1:])
        time.sleep(0.5)
        backup = gateways[1].log_in(1)
        backup.send_orders([f"SELL {index + 1} {900 + attempt}" for index in range(ORDER_COUNT)])
        if not backup.wait_for_messages(ORDER_COUNT):
            fail_setup(f"the backup's orders got no answers: {backup.describe_state()}")
        time.sleep(0.3)
        gateways[0].process.send_signal(signal.SIGCONT)
        if not wait_until(lambda: primary.is_closed, 10):
            fail_setup("the replaced connection did not close")
        slots = [struct.unpack(">Q", message[1:9])[0] for message in primary.messages.values()]
        answered_orders += zip(slots, primary_orders)
        print(
            f"attempt {attempt}: {len(slots)} answers for {len(primary_orders)} orders; "
            f"{primary.describe_state()}"
        )
        backup.log_out()
    payload_by_slot = {
        record["slot"]: record["payload"]
        for record in read_log_records(cluster)
        if "slot" in record
    }
    false_answers = [
        f"{order!r} answered with slot {slot}, which holds {payload_by_slot[slot]!r}"
        for slot, order in answered_orders
        if order not in payload_by_slot.values()
    ]
    finish(
        not false_answers,
        f"expected 0 answers for orders that are not in the log, got {len(false_answers)}: "
        f"{false_answers[:1]}",
    )
