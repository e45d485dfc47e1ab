"""GW5: an abandoned login whose close is lost must not end the account's live connection.

The member connects to two gateways, of which the second is paused. It abandons the later
connection, whose close is lost, and trades through the first. The second gateway then continues.
With --control the close arrives.
"""
import signal
import socket
import struct
import time

from cluster_harness import Cluster, wait_until
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure(is_timing_dependent=True)
# A socket in this mode closes without sending a segment.
TCP_REPAIR = 19

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, paused_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    paused_gateway.wait_until_healthy(60)
    paused_gateway.process.send_signal(signal.SIGSTOP)
    member = gateway.log_in(1, login_timeout=0)
    time.sleep(0.1)
    with socket.create_connection(("127.0.0.1", paused_gateway.order_port)) as connection:
        login = f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}".encode()
        connection.sendall(struct.pack(">H", len(login)) + login)
        member.login_event.wait(30)
        # The kernel acknowledges the login meanwhile.
        time.sleep(0.5)
        if not IS_CONTROL:
            connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    member.send_orders(["BUY 1 100"])
    if not member.wait_for_messages(1, 30):
        fail_setup(f"the first login is {member.describe_state()}")
    paused_gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: member.is_closed, 8)
    finish(not member.is_closed, f"expected an open connection; got {member.describe_state()}")
