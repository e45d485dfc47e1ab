"""GW5: a login whose member ends its stream before Login Accepted is dropped with its orders.

The gateway pauses for 0.4 s. Meanwhile a member whose uplink carries 300 kB/s writes its login and
900 kB of orders, and ends its stream. With --control the uplink carries 3 MB/s. With --close the
member closes the socket, and with --no-pause the gateway does not pause.
"""
import signal
import socket
import struct
import sys
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, finish

SO_SNDBUFFORCE, SO_MAX_PACING_RATE = 32, 47
UPLINK_BYTES_PER_SECOND = 3_000_000 if IS_CONTROL else 300_000

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    live_member = gateway.log_in(1)
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2 << 20)
    connection.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, UPLINK_BYTES_PER_SECOND)
    if "--no-pause" not in sys.argv:
        gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    connection.connect(("127.0.0.1", gateway.order_port))
    packets = [f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}".encode()] + [b"U" + b"x" * 97] * 9000
    start_time = time.monotonic()
    connection.sendall(b"".join(struct.pack(">H", len(packet)) + packet for packet in packets))
    if "--close" in sys.argv:
        connection.close()
    else:
        connection.shutdown(socket.SHUT_WR)
    duration = time.monotonic() - start_time
    time.sleep(0.3)
    gateway.process.send_signal(signal.SIGCONT)
    time.sleep(6)
    last_slot = cluster.status()["last_slot"]
    finish(
        last_slot == 0 and not live_member.is_closed,
        f"the stream ended after {duration:.3f} s; expected 0 orders and an open live "
        f"connection; got {last_slot} orders and {live_member.describe_state()}",
    )
