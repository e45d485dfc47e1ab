"""The login that commits later takes the account, so a stale one costs a login and no order.

Three logins wait in a paused gateway while their members trade through another. Account 1 has sent
an early order, account 2 has closed its socket, and that of account 3 stays open, as behind
a proxy. Only the last takes its account. With --control that connection closes too.
"""
import signal

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from raw_login import send_login
from verdict import IS_CONTROL, fail_setup, fail_test, finish

CLIENTS = (1, 2, 3)

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(CLIENTS, "answers"))
    paused_gateway, gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    paused_gateway.wait_until_healthy(60)
    paused_gateway.process.send_signal(signal.SIGSTOP)
    connections = {client: send_login(paused_gateway.order_port, client) for client in CLIENTS}
    connections[1].sendall(b"\0\6Ufirst")
    members = {client: gateway.log_in(client) for client in CLIENTS}
    for member in members.values():
        member.send_orders(["first"])
        if not member.wait_for_messages(1, 60):
            fail_setup(f"a newer login is {member.describe_state()}")
    connections[2].close()
    if IS_CONTROL:
        connections[3].close()
    paused_gateway.process.send_signal(signal.SIGCONT)
    if not wait_until(lambda: all(f"C{n} from" in paused_gateway.read_log() for n in CLIENTS), 60):
        fail_setup("the gateway did not process the stale logins")

    if not IS_CONTROL:
        if not wait_until(lambda: members[3].is_closed, 20):
            fail_test(f"expected the later opening to take account 3: {paused_gateway.read_log()}")
        members[3] = gateway.log_in(3, sequence_number=1)
    for client, member in members.items():
        member.send_orders(["second"])
        if not member.wait_for_messages(2, 30):
            fail_test(f"expected two answers for account {client}; got {member.describe_state()}")
    orders = [(row["client"], row["payload"]) for row in read_log_records(cluster) if "slot" in row]
    expected_orders = [(client, payload) for payload in ("first", "second") for client in CLIENTS]
    finish(orders == expected_orders, f"expected {expected_orders}; got {orders}")
