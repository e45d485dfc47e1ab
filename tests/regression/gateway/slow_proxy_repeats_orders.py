"""GW5, GW6: the orders of an abandoned login must not commit, also behind a slow TCP proxy.

The proxy connects to the gateway only after the member has left and resent its order, and forwards
the close 2 s after the data. With --control, it connects at once and delays only the data.
"""
import socket
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, Member, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as proxy:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    upstream = socket.socket()
    if IS_CONTROL:
        upstream.connect(("127.0.0.1", gateway.order_port))
    old_member = Member(proxy.getsockname()[1], "C1", login_timeout=0)
    old_member.send_orders(["BUY 1 100"])
    time.sleep(1)  # The member's login timeout.
    old_member.close_connection()
    new_member = other_gateway.log_in(1)
    new_member.send_orders(["BUY 1 100"])
    if not new_member.wait_for_messages(1, 60):
        fail_setup(f"the resent order got no answer: {new_member.describe_state()}")
    downstream = proxy.accept()[0]
    if not IS_CONTROL:
        upstream.connect(("127.0.0.1", gateway.order_port))
    while data := downstream.recv(1 << 16):
        upstream.sendall(data)
    if not wait_until(lambda: "C1 from" in gateway.read_log(), 60):
        fail_setup("the gateway did not process the old login")
    time.sleep(2)
    upstream.close()
    order_count = cluster.status()["last_slot"]
    finish(order_count == 1, f"expected the order once; got it {order_count} times")
