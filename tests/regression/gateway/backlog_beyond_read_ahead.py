"""GW4: beyond all that the gateway reads ahead, an outage closes no member, and a hung one closes.

Two members send 40 MB of orders each, at a limit of 100 orders/s. Member 2 is cut off, and three
memory nodes pause for 36 s. Member 1 sends nothing more, and must be closed only after the outage.
With --control member 1 closes its socket behind 8 MB of orders, and there is no other fault.
"""
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from raw_login import send_login
from verdict import IS_CONTROL, fail_setup, fail_test, finish

ORDER_PACKET = b"\0\x65U" + b"x" * 100
ORDER_COUNT = 80_000 if IS_CONTROL else 400_000
OUTAGE_SECONDS = 36


def send_orders(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.sendall(ORDER_PACKET * ORDER_COUNT)
        connection.shutdown(socket.SHUT_WR)


def start_member(client: int) -> socket.socket:
    connection = send_login(gateway.order_port, client)
    if connection.recv(3)[2:] != b"A":
        fail_setup(f"the login of client {client} was rejected")
    connection.settimeout(None)
    threading.Thread(target=send_orders, args=(connection,), daemon=True).start()
    return connection


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    for client in (1, 2):
        run_admin(cluster, "set-limit", "--client", client, "--orders-per-second", 100)
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    connections = [start_member(1)]
    if IS_CONTROL:
        wait_until(lambda: read_close_causes(cluster), 60)
        causes = read_close_causes(cluster)
        finish(causes == {1: ["disconnected"]}, f"expected the cause disconnected; got {causes}")

    connections.append(start_member(2))
    if not wait_until(lambda: (gateway.get_metric("gateway_orders_total") or 0) > 200_000, 20):
        fail_setup("the gateway has not read ahead")
    rule = f"type filter hook input priority 0; tcp sport {connections[1].getsockname()[1]} drop;"
    subprocess.run(["nft", f"table inet cut {{ chain input {{ {rule} }}; }}"], check=True)
    paused_nodes = [cluster.nodes["memory", index] for index in range(3)]
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS)
    wait_until(lambda: gateway.get_metric("gateway_heartbeat_timeouts_total"), 30)
    closes = [line for line in gateway.read_log().splitlines() if ": closed: " in line]
    if len(closes) != 1 or "C2 from" not in closes[0]:
        fail_test(f"expected only the close of member 2 in the outage; got {closes}")
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    wait_until(lambda: len(read_close_causes(cluster)) == 2, 120)
    causes = read_close_causes(cluster)
    finish(
        causes == dict.fromkeys((1, 2), ["heartbeat_timeout"]),
        f"expected two heartbeat timeouts; got {causes}",
    )
