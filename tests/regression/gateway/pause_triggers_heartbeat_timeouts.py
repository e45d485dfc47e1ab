"""The gateway must not close a member for silence while its heartbeats keep arriving (GW10, LM2).

Members with a 4.10 timeout of 2 s send a heartbeat every 0.5 s. The gateway is paused for 2.2 s,
far below its lease, while one other member trades. `--control` pauses it for 1 s, below the
timeout. `--idle` omits the trading member.
"""
import signal
import socket
import struct
import sys
import threading
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

MAX_PAUSE_COUNT = 25


def encode_packet(packet: bytes) -> bytes:
    return struct.pack(">H", len(packet)) + packet


def send_orders(port: int) -> None:
    """Keeps 2,000 orders in flight until the connection ends."""
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(encode_packet(f"L{'C0':<6}{PASSWORD:<10}{'':>10}{0:>20}".encode()))
        connection.recv(33, socket.MSG_WAITALL)
        try:
            while True:
                connection.sendall(encode_packet(b"UBUY 1 1") * 2000)
                connection.recv(12 * 2000, socket.MSG_WAITALL)
        except OSError:
            pass


with Cluster() as cluster:
    cluster.start_all()
    # The nodes have read their tuning. The gateway gets the default `busy_poll_us`.
    cluster_file = cluster.dir / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace("busy_poll_us = 0\n", ""))
    write_logins(cluster.dir, {client: "answers" for client in range(11)})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    members = [gateway.log_in(client, heartbeat_timeout_ms=2000) for client in range(1, 11)]
    if "--idle" not in sys.argv:
        threading.Thread(target=send_orders, args=[gateway.order_port], daemon=True).start()
    time.sleep(3)
    if not all(member.is_accepted and not member.is_closed for member in members):
        fail_setup("a member was closed before the first pause")
    for pause_count in range(1, MAX_PAUSE_COUNT + 1):
        gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(1 if IS_CONTROL else 2.2)
        for member in members:
            member.send_packets([b"R"])
        gateway.process.send_signal(signal.SIGCONT)
        time.sleep(0.7)
        if closed_members := [member for member in members if member.is_closed]:
            break
    finish(
        not closed_members,
        f"expected 0 of {len(members)} members closed, got {len(closed_members)} after pause "
        f"{pause_count}: {[member.debug_texts for member in closed_members[:1]]}",
    )
