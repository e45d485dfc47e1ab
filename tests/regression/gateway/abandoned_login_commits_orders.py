"""A login whose member disconnects before Login Accepted must be dropped with its orders (GW5,
GW6).

The first gateway is paused for about 2 s. The member writes its login and 10,000 orders of 64 bytes
there, gets no reply, closes the socket, and sends the same orders through the second gateway.
`--control` does the same with 100 orders.
"""
import collections
import signal
import socket
import struct
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDERS = [f"BUY 1 100 token-{n}".ljust(64) for n in range(100 if IS_CONTROL else 10000)]

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, second_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy()

    gateway.process.send_signal(signal.SIGSTOP)
    packets = [f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}"] + ["U" + order for order in ORDERS]
    with socket.create_connection(("127.0.0.1", gateway.order_port), timeout=1) as connection:
        try:
            connection.sendall(
                b"".join(struct.pack(">H", len(packet)) + packet.encode() for packet in packets)
            )
            connection.recv(1)
        except TimeoutError:
            pass

    member = second_gateway.log_in(1)
    if member.first_number != 1:
        fail_setup(f"the second login is {member.describe_state()}")
    member.send_orders(ORDERS)
    if not member.wait_for_messages(len(ORDERS)):
        fail_setup("the orders were not answered")
    time.sleep(1)
    gateway.process.send_signal(signal.SIGCONT)
    time.sleep(4)

    counts = collections.Counter(
        record["payload"] for record in read_log_records(cluster) if "slot" in record
    )
    duplicate_count = sum(count > 1 for count in counts.values())
    finish(
        duplicate_count == 0 and not member.is_closed,
        f"expected each of {len(ORDERS)} orders once and the newer connection open, got "
        f"{duplicate_count} orders twice and the newer connection {member.describe_state()}",
    )
