"""SIGHUP must end the session of a removed login, also if its member reads slowly (GW13, GW12).

The member replays its answers at 20 KB/s and sends heartbeats. `--control` reads at full speed.
"""
import signal
import socket
import struct
import threading
import time

from cluster_harness import Cluster, wait_until
from gateway_support import PASSWORD, Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 900_000


def read_replay(connection: socket.socket) -> None:
    try:
        while connection.recv(1 << 22 if IS_CONTROL else 2000):
            connection.sendall(b"\0\1R")
            time.sleep(0.005 if IS_CONTROL else 0.1)
    except OSError:
        pass


def read_last_event(cluster: Cluster) -> str | None:
    time.sleep(0.3)
    return read_log_records(cluster, "--from", ORDER_COUNT)[-1].get("event")


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    member.send_orders(["BUY 1 1"] * ORDER_COUNT)
    if not member.wait_for_messages(ORDER_COUNT, 60):
        fail_setup("the orders got no answers")
    member.log_out()
    time.sleep(1)
    connection = socket.create_connection(("127.0.0.1", gateway.order_port))
    login = f"L{'C1':<6}{PASSWORD:<10}{'':>10}{1:>20}".encode()
    connection.sendall(struct.pack(">H", len(login)) + login)
    threading.Thread(target=read_replay, args=(connection,), daemon=True).start()
    if not wait_until(lambda: read_last_event(cluster) == "opened", 10):
        fail_setup("the second session did not open")
    time.sleep(1)
    write_logins(cluster.dir, {2: "answers"})
    gateway.process.send_signal(signal.SIGHUP)
    seconds = wait_until(lambda: read_last_event(cluster) == "closed", 40)
    finish(
        seconds is not None and seconds < 15,
        "expected the session to close within 15 s of SIGHUP, got "
        f"{f'a close after {seconds} s' if seconds else 'no close in 40 s'}",
    )
