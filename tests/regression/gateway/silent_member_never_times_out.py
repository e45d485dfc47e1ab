"""A member that hangs must be closed after its heartbeat timeout, so that its orders are cancelled
(GW10, GW8).

The member stops reading, sends orders until the gateway takes no more, and then sends nothing. Its
4.10 timeout is 3 s. `--control` sends only 1,000 orders before it hangs.
"""
import socket
import struct

from cluster_harness import Cluster, wait_until
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    connection = socket.create_connection(("127.0.0.1", gateway.order_port), timeout=2)
    login = f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}{3000:>5}".encode()
    connection.sendall(struct.pack(">H", len(login)) + login)
    if connection.recv(33, socket.MSG_WAITALL)[2:3] != b"A":
        fail_setup("the login failed")
    try:
        for _ in range(1 if IS_CONTROL else 5000):
            connection.sendall(b"\0\x0aUBUY 1 100" * 1000)
    except OSError:
        pass
    seconds = wait_until(lambda: "closed" in gateway.read_log(), 45)
    finish(
        seconds,
        "expected a close after 3 s of silence, got "
        f"{f'one after {seconds} s' if seconds else 'none in 45 s'}; orders_total "
        f"{gateway.get_metric('gateway_orders_total'):.0f}, heartbeat_timeouts_total "
        f"{gateway.get_metric('gateway_heartbeat_timeouts_total'):.0f}",
    )
