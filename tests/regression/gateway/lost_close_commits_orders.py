"""GW5: the orders of an abandoned login must not commit, even if the member's FIN is lost.

The gateway is paused while the member sends its login and orders, and closes its socket. --control
keeps the socket open and sends the orders after Login Accepted, so they must commit.
"""
import signal
import socket
import time

from cluster_harness import Cluster
from gateway_support import Gateway, encode_packets, read_log_records, write_logins
from namespace_cluster import run_shell
from raw_login import send_login
from verdict import IS_CONTROL, finish

ORDER_COUNT = 100

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    rule = f"tcp dport {gateway.order_port} tcp flags & fin == fin drop"
    chain = f"chain output {{ type filter hook output priority 0; {rule}; }}"
    run_shell("nft -f -", f"table inet faults {{\n{chain}\n}}\n")
    gateway.process.send_signal(signal.SIGSTOP)
    connection = send_login(gateway.order_port, 1)
    if IS_CONTROL:
        gateway.process.send_signal(signal.SIGCONT)
        connection.recv(33, socket.MSG_WAITALL)
    connection.sendall(encode_packets([b"UBUY 1 100"] * ORDER_COUNT))
    time.sleep(0.5)
    if not IS_CONTROL:
        connection.close()
    gateway.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    order_count = sum("slot" in record for record in read_log_records(cluster))
    expected_count = ORDER_COUNT if IS_CONTROL else 0
    finish(order_count == expected_count, f"expected {expected_count} orders; got {order_count}")
