"""GW5: of two pending logins of one account on one gateway, the newest must win.

The gateway pauses for 3 s. The member logs in, 300 other members log in, and the member retries
after 2 s without closing its first socket. With --control there are no other members.
"""
import signal
import socket
import struct
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, finish

OTHER_MEMBER_COUNT = 300


def send_login(port: int, client: int) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", port))
    login = f"LC{client:<5}{PASSWORD:<10}{'':>10}{0:>20}".encode()
    connection.sendall(struct.pack(">H", len(login)) + login)
    return connection


with Cluster(clients=OTHER_MEMBER_COUNT + 1) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(OTHER_MEMBER_COUNT + 1), "answers"))
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    gateway.process.send_signal(signal.SIGSTOP)
    old_member = gateway.log_in(0, login_timeout=2)
    other_clients = range(1, 1 if IS_CONTROL else OTHER_MEMBER_COUNT + 1)
    connections = [send_login(gateway.order_port, client) for client in other_clients]
    new_member = gateway.log_in(0, login_timeout=1)
    gateway.process.send_signal(signal.SIGCONT)
    new_member.login_event.wait(30)
    time.sleep(2)
    finish(
        new_member.is_accepted and not new_member.is_closed and old_member.is_closed,
        f"expected the newest login to win; got old: {old_member.describe_state()}; "
        f"new: {new_member.describe_state()}",
    )
