"""Helpers for tests of operator procedures: release switching, network partitions and SoupBinTCP.
"""
import os
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

import tomllib
from cluster_harness import NODES, NULL, Cluster, JsonObject, Node, Process, wait_until
from verdict import fail_setup


def stop_nodes(
    cluster: Cluster, nodes: Iterable[Node] = NODES, signal_number: int = signal.SIGTERM
) -> None:
    for node in nodes:
        cluster.nodes[node].send_signal(signal_number)
    for node in nodes:
        cluster.nodes[node].wait()


def start_gateway(cluster: Cluster, directory: Path | None = None) -> tuple[Process, int]:
    """Returns the process and its order port. The feed and metrics ports are the next two."""
    order_port = cluster.base + 60
    with open(cluster.root / "gateway.log", "a") as log:
        process = cluster.spawn(
            "gateway",
            "--order-port",
            order_port,
            "--feed-port",
            order_port + 1,
            "--metrics-port",
            order_port + 2,
            dir=directory,
            stdout=NULL,
            stderr=log,
        )

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", order_port + 1)) == 0

    if not wait_until(is_listening, 10):
        fail_setup(
            "the gateway does not listen: " + (cluster.root / "gateway.log").read_text()[-400:]
        )
    return process, order_port


def load_account(cluster: Cluster, client_id: int) -> JsonObject:
    accounts = tomllib.loads((cluster.dir / "gateway.toml").read_text())["accounts"]
    return next(account for account in accounts if account["client"] == client_id)


class SoupConnection:
    def __init__(
        self, port: int, login: JsonObject, sequence_number: int = 0, timeout: float = 10
    ) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.buffer = b""
        self.send_packet(
            f"L{login['username']:<6}{login['password']:<10}{'':>10}{sequence_number:>20}".encode()
        )
        self.login_reply = self.read_packet(timeout) or b""
        self.next_number = int(self.login_reply[11:]) if self.login_reply[:1] == b"A" else None

    def send_packet(self, body: bytes) -> None:
        self.socket.sendall(struct.pack(">H", len(body)) + body)

    def read_packet(self, timeout: float) -> bytes | None:
        """Returns the next packet other than a heartbeat, or None after a timeout or close."""
        deadline = time.monotonic() + timeout
        while True:
            if len(self.buffer) >= 2 and len(self.buffer) >= (
                size := 2 + struct.unpack(">H", self.buffer[:2])[0]
            ):
                packet, self.buffer = self.buffer[2:size], self.buffer[size:]
                if packet != b"H":
                    return packet
                continue
            try:
                self.socket.settimeout(max(deadline - time.monotonic(), 0.001))
                if not (data := self.socket.recv(65536)):
                    return None
            except OSError:
                return None
            self.buffer += data

    def read_answers(self, count: int, timeout: float = 5) -> list[int | bytes]:
        """Returns the slot of each `A` answer, and any other packet unchanged."""
        answers: list[int | bytes] = []
        while len(answers) < count and (packet := self.read_packet(timeout)) is not None:
            answers.append(struct.unpack(">Q", packet[2:10])[0] if packet[:2] == b"SA" else packet)
        return answers

    def submit_orders(self, count: int) -> list[int | bytes]:
        for index in range(count):
            self.send_packet(b"Uorder %d" % index)
        return self.read_answers(count)

    def log_out(self) -> None:
        try:
            self.send_packet(b"O")
        except OSError:
            pass
        while self.read_packet(3) is not None:
            pass
        self.socket.close()


FIRST_NODE_GROUP_ID = 5000


def get_group_id(node: Node) -> int:
    return FIRST_NODE_GROUP_ID + NODES.index(node)


def get_node_port(cluster: Cluster, node: Node) -> int:
    kind, index = node
    return cluster.base + index + (20 if kind == "memory" else 0)


def start_nodes_in_groups(cluster: Cluster) -> None:
    """Starts each node under its own group ID, by which drop_packets identifies the sender. Needs
    root.
    """
    if os.geteuid() != 0:
        fail_setup("setgid and nft need root")
    for node in NODES:
        cluster.start(*node, group=get_group_id(node))
    cluster.start_all()


def drop_packets(cluster: Cluster, links: Iterable[tuple[Node, Node]]) -> None:
    """For each (source, destination) in `links`, drops what source sends to the node port of
    destination.
    """
    rules = "".join(
        f"meta skgid {get_group_id(source)} th dport {get_node_port(cluster, destination)} drop\n"
        for source, destination in links
    )
    chain = f"chain output {{\ntype filter hook output priority 0;\n{rules}}}"
    table = f"table inet partition {{\n{chain}\n}}\n"
    if subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode != 0:
        fail_setup("nft did not load the rules")
