"""GW5, GW6: a login that waited in a paused gateway must not replace a later login elsewhere.

The member keeps an idle TCP connection to the second gateway. It sends a login and an order to the
paused first gateway, times out, and logs in on the idle connection. All clocks are correct.
With --control it opens the second connection only after the timeout.
"""
import signal
import socket
import time
from unittest import mock

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER = "BUY 1 100"

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    standby_address = ("127.0.0.1", other_gateway.order_port)
    standby_socket = None if IS_CONTROL else socket.create_connection(standby_address)
    time.sleep(1)
    gateway.process.send_signal(signal.SIGSTOP)
    old_member = gateway.log_in(1, login_timeout=0)
    old_member.send_orders([ORDER])
    time.sleep(2)  # The member's login timeout.
    standby_socket = standby_socket or socket.create_connection(standby_address)
    with mock.patch("socket.create_connection", return_value=standby_socket):
        new_member = other_gateway.log_in(1)
    if new_member.first_number != 1:
        fail_setup(f"the later login is {new_member.describe_state()}")
    # Login Accepted states that no order has committed, so step 3 resends ORDER.
    new_member.send_orders([ORDER])
    if not new_member.wait_for_messages(1):
        fail_setup("the resent order has no answer")
    gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: old_member.is_closed or old_member.messages, 10)
    time.sleep(1)
    slots = [record["slot"] for record in read_log_records(cluster) if "payload" in record]
    finish(
        slots == [1] and not new_member.is_closed,
        f"expected the order in slots [1] and an open later connection; got slots {slots}, "
        f"later login {new_member.describe_state()}, earlier login {old_member.describe_state()}",
    )
