"""After a crash and retention, Login Accepted counts only delivered orders, or is not sent.

A lying ingress makes slots of the account void, so the log's bound exceeds the delivered count.
With --control retention removes nothing, and both gateways state the exact count.
"""
import re
import signal

from cluster_harness import BIN, NULL, PIPE, SMALL, Cluster, write_line
from gateway_support import Gateway, fill_log, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

CLIENT = 5

with Cluster(tuning=SMALL) as cluster:
    for index in (0, 1):
        cluster.nodes["replica", index] = cluster.popen(
            [BIN / "fenceline-faulty", "--cluster", cluster.dir, "--id", index],
            stdin=PIPE,
            stdout=NULL,
            stderr=NULL,
        )
    cluster.start_all()
    write_logins(cluster.dir, {CLIENT: "answers"})
    crashing_gateway, gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    member = crashing_gateway.log_in(CLIENT)
    for index in (0, 1):
        write_line(cluster.nodes["replica", index], "void")
    order_count = slot_count = 0
    while slot_count == order_count:
        order_count += 1
        member.send_orders([f"order {order_count}"])
        if order_count > 200 or not member.wait_for_messages(order_count, 30):
            fail_setup(f"no slot is void after {order_count} orders: {member.describe_state()}")
        slot_count = int.from_bytes(member.messages[order_count][1:])
    for index in (0, 1):
        write_line(cluster.nodes["replica", index], "honest")
    crashing_gateway.stop_process(signal.SIGKILL)
    fill_log(cluster, removed_slot=0 if IS_CONTROL else slot_count + 100)

    new_gateway = Gateway(cluster, 2)
    new_gateway.wait_until_healthy(60)
    member = new_gateway.log_in(CLIENT)
    if not IS_CONTROL:
        match = re.search(r"with sequence number (\d+)", "".join(member.debug_texts))
        if member.rejection != "S" or not match:
            fail_test(f"expected a rejection after {order_count} orders: {member.describe_state()}")
        member = new_gateway.log_in(CLIENT, int(match[1]))
    if not member.is_accepted:
        fail_test(f"expected an accepted login; got {member.describe_state()}")

    member = gateway.log_in(CLIENT)
    member.send_orders(["next"])
    if member.first_number != order_count + 1 or not member.wait_for_messages(1, 30):
        fail_test(f"expected Login Accepted at {order_count + 1}; got {member.describe_state()}")
    slot = int.from_bytes(member.messages[order_count + 1][1:])
    replay = gateway.log_in(CLIENT, order_count)
    replay.wait_for_messages(2, 30)
    rows = read_log_records(cluster, "--from", slot)
    payload = next(row.get("payload") for row in rows if "slot" in row)
    finish(
        payload == "next" and replay.messages.get(order_count + 1) == b"A" + slot.to_bytes(8),
        f"expected order {order_count + 1} in slot {slot}; got {payload} and {replay.messages}",
    )
