"""A replaced `answers` connection must not get `A` for orders that never commit (P5, GW3, GW5).

No process or link fails. The member is still reading a long replay when its backup process logs in
and sends 3 orders. The first process then sends 3 other orders and reads on. With `--control`, the
first connection requests no replay.
"""
import struct
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

# At 12 bytes each, these answers exceed the socket buffers.
REPLAY_COUNT = 1_200_000
ORDER_COUNT = 3

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    if cluster.submit(REPLAY_COUNT, size=8, client=1, timeout=60)[0] != 0:
        fail_setup("the earlier orders were not acknowledged")
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    primary = gateway.log_in(1, 0 if IS_CONTROL else 1)
    primary.is_reading = False
    if not primary.is_accepted:
        fail_setup(f"the first login is {primary.describe_state()}")
    backup = gateway.log_in(1)
    backup.send_orders([f"SELL {index + 1} 900" for index in range(ORDER_COUNT)])
    if not backup.wait_for_messages(ORDER_COUNT):
        fail_setup(f"the backup's orders got no answers: {backup.describe_state()}")
    primary_orders = [f"BUY {index + 1} 100" for index in range(ORDER_COUNT)]
    primary.send_orders(primary_orders)
    time.sleep(0.5)
    primary.is_reading = True
    if not wait_until(lambda: primary.is_closed, 30):
        fail_setup("the replaced connection did not close")
    print(f"first connection: {len(primary.messages)} messages, {primary.describe_state()}")
    payload_by_slot = {
        record["slot"]: record["payload"]
        for record in read_log_records(cluster, "--from", REPLAY_COUNT + 1)
        if "slot" in record
    }
    false_answers = []
    for order_number, order in enumerate(primary_orders, REPLAY_COUNT + 1):
        answer = primary.messages.get(order_number, b"")
        if answer.startswith(b"A") and order not in payload_by_slot.values():
            slot = struct.unpack(">Q", answer[1:])[0]
            false_answers.append(
                f"{order!r} got slot {slot}, which holds {payload_by_slot[slot]!r}"
            )
    finish(
        not false_answers,
        f"expected 0 answers for orders that are not in the log, got {len(false_answers)}: "
        f"{false_answers[:1]}",
    )
