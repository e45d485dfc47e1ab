"""GW5: an abandoned login must not end a newer connection, even if the member's FIN is lost.

The login waits in the socket of a paused gateway, which can then see the newer session before it
sees the login. With --control, the FIN arrives.
"""
import signal
import socket
import struct

from cluster_harness import Cluster, wait_until
from gateway_support import PASSWORD, Gateway, write_logins
from namespace_cluster import run_shell
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    other_gateway.wait_until_healthy(60)
    rule = f"tcp dport {gateway.order_port} tcp flags & fin == fin drop"
    chain = f"chain output {{ type filter hook output priority 0; {rule}; }}"
    if not IS_CONTROL:
        run_shell("nft -f -", f"table inet faults {{\n{chain}\n}}\n")
    gateway.process.send_signal(signal.SIGSTOP)
    login = f"L{'C1':<6}{PASSWORD:<10}{'':>10}{0:>20}".encode()
    connection = socket.create_connection(("127.0.0.1", gateway.order_port))
    connection.sendall(struct.pack(">H", len(login)) + login)
    connection.close()
    member = other_gateway.log_in(1)
    if not member.is_accepted:
        fail_setup(f"the second login is {member.describe_state()}")
    gateway.process.send_signal(signal.SIGCONT)
    if not wait_until(lambda: "C1 from" in gateway.read_log(), 60):
        fail_setup("the gateway did not process the old login")
    member.send_orders(["BUY 1 100"])
    finish(
        member.wait_for_messages(1, 60) and not member.is_closed,
        f"expected an answer on the newer connection; it is {member.describe_state()}",
    )
