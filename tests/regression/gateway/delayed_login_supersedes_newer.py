"""GW5, GW6: a login that waited in a paused gateway must not replace a newer one elsewhere.

The members leave their old sockets open. Account 1 has sent an order there; account 2 too, and it
ends its newer connection; account 3 has sent none. Each must then be able to log in again. With
--control, the members close the old sockets.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

ORDERS: dict[int, list[str]] = {1: ["BUY 1 100"], 2: ["BUY 2 100"], 3: []}

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(ORDERS, "answers"))
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    gateway.process.send_signal(signal.SIGSTOP)
    old_members = {client: gateway.log_in(client, login_timeout=0) for client in ORDERS}
    for client, member in old_members.items():
        member.send_orders(ORDERS[client])
        if IS_CONTROL:
            member.close_connection()
    time.sleep(2)  # The members' login timeout.
    new_members = {client: other_gateway.log_in(client) for client in ORDERS}
    for client, member in new_members.items():
        member.send_orders(ORDERS[client])
        if not member.is_accepted or not member.wait_for_messages(len(ORDERS[client]), 60):
            fail_setup(f"the newer login of account {client} is {member.describe_state()}")
    new_members[2].log_out()
    gateway.process.send_signal(signal.SIGCONT)
    if not wait_until(lambda: gateway.read_log().count(" from 127.") >= len(ORDERS), 60):
        fail_setup("the gateway did not process the old logins")
    if "logged in" in gateway.read_log() or new_members[1].is_closed or new_members[3].is_closed:
        fail_test(f"an old login opened a session: {gateway.read_log()}")
    first_numbers = [gateway.log_in(client).first_number for client in ORDERS]
    finish(first_numbers == [2, 2, 1], f"expected new logins at 2, 2 and 1; got {first_numbers}")
