"""A member that reads slowly and keeps sending must be paused, not closed (GW12, GW10).

It sends 2.5 million orders and reads 10 KB/s, with a heartbeat timeout of 3 s. `--control` sends
900,000, so its input never backs up.
"""
import socket
import struct
import threading
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish


def send_packets(connection: socket.socket) -> None:
    try:
        connection.sendall(b"\0\x08UBUY 1 1" * (900_000 if IS_CONTROL else 2_500_000))
        while True:
            connection.sendall(b"\0\1R")
            time.sleep(0.5)
    except OSError:
        pass


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)  # Ethernet's segment size.
    connection.connect(("127.0.0.1", gateway.order_port))
    login = f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}{3000:>5}".encode()
    connection.sendall(struct.pack(">H", len(login)) + login)
    if connection.recv(33)[2:3] != b"A":
        fail_setup("the login was rejected")
    threading.Thread(target=send_packets, args=(connection,), daemon=True).start()
    start_time = read_time = time.monotonic()
    max_read_interval = 0.0
    while read_time < start_time + 40 and "heartbeat timeout" not in gateway.read_log():
        time.sleep(0.1)
        connection.recv(1000)
        max_read_interval, read_time = (
            max(max_read_interval, time.monotonic() - read_time),
            time.monotonic(),
        )
    timeout_count = gateway.read_log().count("heartbeat timeout")
    finish(
        timeout_count == 0,
        f"expected no heartbeat timeout with reads at most {max_read_interval:.2f} s apart, got "
        f"{timeout_count} in {read_time - start_time:.0f} s",
    )
