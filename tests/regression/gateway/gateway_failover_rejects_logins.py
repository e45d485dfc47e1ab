"""After a gateway's crash, its 2,000 members must get their sessions on another gateway within 5 s
(CO1, LI2).

Each member sends one order at a random time of LOAD_SECONDS of trading at 200,000 orders/s. The
load then ends, the gateway is killed, and all members log in to the second gateway; a rejected one
tries again at once. The cluster is healthy throughout. `--control` ends the first gateway with
SIGTERM, so that the closes state each member's last order number.
"""
import os
import random
import resource
import selectors
import signal
import socket
import struct
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

MEMBER_COUNT, LOAD_SECONDS = int(os.environ.get("MEMBER_COUNT", 2000)), 40
CLIENTS = range(100, 100 + MEMBER_COUNT)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def log_in_members(port: int, timeout: float) -> tuple[list[socket.socket], int, float]:
    """Returns the accepted connections, the count of rejections and the seconds that it took."""
    selector, rejection_count = selectors.DefaultSelector(), 0
    connections: list[socket.socket] = []
    start_time = report_time = time.monotonic()

    def send_login(client: int) -> None:
        connection = socket.create_connection(("127.0.0.1", port))
        login = f"L{f'C{client}':<6}{PASSWORD:<10}{'':>10}{0:>20}{99999:>5}".encode()
        connection.sendall(struct.pack(">H", len(login)) + login)
        selector.register(connection, selectors.EVENT_READ, client)

    for client in CLIENTS:
        send_login(client)
    while len(connections) < MEMBER_COUNT and time.monotonic() < start_time + timeout:
        for key, _ in selector.select(0.2):
            selector.unregister(key.fileobj)
            assert isinstance(key.fileobj, socket.socket)
            if key.fileobj.recv(33)[2:3] == b"A":
                connections.append(key.fileobj)
            else:
                rejection_count += 1
                key.fileobj.close()
                send_login(key.data)
        if time.monotonic() > report_time + 5:
            report_time = time.monotonic()
            print(
                f"{report_time - start_time:.0f} s: {len(connections)} accepted, "
                f"{rejection_count} rejections"
            )
    return connections, rejection_count, time.monotonic() - start_time


with Cluster(clients=CLIENTS.stop) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in CLIENTS})
    gateway, second_gateway = Gateway(cluster, 0, options=()), Gateway(cluster, 1, options=())
    connections, _, first_seconds = log_in_members(gateway.order_port, 20)
    if len(connections) < MEMBER_COUNT:
        fail_setup("the first logins failed")
    load = cluster.bench(LOAD_SECONDS, rate=200000, clients=50)
    for connection in random.sample(connections, MEMBER_COUNT):
        connection.sendall(b"\0\x0aUBUY 1 100")
        time.sleep((LOAD_SECONDS - 3) / MEMBER_COUNT)
    load.wait_for_report()
    gateway.stop_process(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    second_gateway.wait_until_healthy()

    connections, rejection_count, seconds = log_in_members(second_gateway.order_port, 80)
    finish(
        rejection_count == 0 and len(connections) == MEMBER_COUNT,
        f"expected no login to reach its 5 s timeout (the first logins took {first_seconds:.1f} s "
        f"in all), got {len(connections)} of {MEMBER_COUNT} members after {seconds:.1f} s and "
        f"{rejection_count} rejections; /health {second_gateway.get_health()}",
    )
