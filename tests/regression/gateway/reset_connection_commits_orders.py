"""GW8: a reset drops the orders that are not in flight, also those in the gateway's socket.

The gateway is paused while the member sends orders and resets the connection. With --control, the
member logs out instead, so the orders must commit.
"""
import signal
import socket
import struct

from cluster_harness import Cluster, wait_until
from gateway_support import PASSWORD, Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT, ORDER_PACKET = 100, b"\0\x0aUBUY 1 100"

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    connection = socket.create_connection(("127.0.0.1", gateway.order_port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    login = f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}".encode()
    connection.sendall(struct.pack(">H", len(login)) + login)
    connection.recv(33, socket.MSG_WAITALL)
    connection.sendall(ORDER_PACKET)
    if not wait_until(lambda: cluster.status().get("last_slot"), 60):
        fail_setup("the first order did not commit")
    gateway.process.send_signal(signal.SIGSTOP)
    connection.sendall(ORDER_PACKET * ORDER_COUNT)
    if IS_CONTROL:
        connection.sendall(b"\0\1O")
    else:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()
    gateway.process.send_signal(signal.SIGCONT)
    if not wait_until(lambda: read_log_records(cluster)[-1].get("event") == "closed", 60):
        fail_setup("the session did not close")
    order_count = cluster.status()["last_slot"] - 1
    expected_count = ORDER_COUNT if IS_CONTROL else 0
    finish(order_count == expected_count, f"expected {expected_count} orders; got {order_count}")
