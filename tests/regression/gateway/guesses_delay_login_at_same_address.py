"""K4: wrong passwords from a member's own address must not delay its login beyond 5 s.

1,000 connections send different wrong passwords for the member's username from 127.0.0.1, as behind
a proxy. With --control they come from 127.0.0.2.
"""
import resource
import socket
import time

from cluster_harness import Cluster
from gateway_support import Gateway, encode_packets, write_logins
from verdict import IS_CONTROL, expect_failure, finish

GUESS_COUNT = 1000
MAX_LOGIN_SECONDS = 5

expect_failure()

hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    source_address = ("127.0.0.2" if IS_CONTROL else "127.0.0.1", 0)
    connections = []
    for number in range(GUESS_COUNT):
        connection = socket.create_connection(("127.0.0.1", gateway.order_port), 10, source_address)
        connection.sendall(encode_packets([f"L{'C1':<6}{number:<10}{'':>10}{0:>20}".encode()]))
        connections.append(connection)
    time.sleep(1.5)
    start_time = time.monotonic()
    member = gateway.log_in(1, login_timeout=90)
    login_seconds = time.monotonic() - start_time
    finish(
        member.is_accepted and login_seconds <= MAX_LOGIN_SECONDS,
        f"expected Login Accepted within {MAX_LOGIN_SECONDS} s; got {member.describe_state()} "
        f"after {login_seconds:.1f} s",
        is_within_ceiling=member.is_accepted and login_seconds < 75,
    )
