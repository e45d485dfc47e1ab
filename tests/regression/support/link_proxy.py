"""Routes selected links of one process through TCP proxies that can be cut or throttled."""
import re
import shutil
import socket
import threading
import time
import tomllib
from collections.abc import Iterable
from pathlib import Path

from cluster_harness import Cluster


class LinkProxy:
    """Forwards connections to `target_port` on loopback, and resets them while it is cut."""

    def __init__(self, listen_port: int, target_port: int) -> None:
        self.target_port, self.is_cut = target_port, False
        self.sockets: list[socket.socket] = []
        # Limits the direction towards `target_port`; None is unlimited.
        self.bytes_per_second: int | None = None
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            downstream = self.listener.accept()[0]
            try:
                if self.is_cut:
                    raise ConnectionRefusedError
                upstream = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                downstream.close()
                continue
            self.sockets += [downstream, upstream]
            for source, destination in ((downstream, upstream), (upstream, downstream)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes,
                    args=(source, destination, source is downstream),
                    daemon=True,
                ).start()

    def copy_bytes(
        self, source: socket.socket, destination: socket.socket, can_throttle: bool
    ) -> None:
        try:
            while data := source.recv(1 << 16):
                destination.sendall(data)
                if can_throttle and self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
        except OSError:
            pass
        self.shut_down_sockets([source, destination])

    @staticmethod
    def shut_down_sockets(sockets: Iterable[socket.socket]) -> None:
        for connection in sockets:
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def set_cut(self, is_cut: bool) -> None:
        self.is_cut = is_cut
        if is_cut:
            self.shut_down_sockets(self.sockets)


def create_redirected_directory(
    cluster: Cluster, name: str, target_ports: Iterable[int], first_listen_port: int
) -> Path:
    """Returns a copy of the cluster directory with consecutive ports in place of `target_ports`."""
    directory = cluster.root / name
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data"))
    text = (directory / "cluster.toml").read_text()
    for listen_port, target_port in enumerate(target_ports, first_listen_port):
        text = re.sub(rf"^((client_)?port) = {target_port}$", rf"\1 = {listen_port}", text,
                      flags=re.M)
    (directory / "cluster.toml").write_text(text)
    return directory


def create_proxied_directory(
    cluster: Cluster, name: str, target_ports: Iterable[int], first_listen_port: int
) -> tuple[Path, list[LinkProxy]]:
    """Returns a copy of the cluster directory whose `target_ports` lead through proxies, and the
    proxies.
    """
    ports = list(target_ports)
    proxies = [LinkProxy(*pair) for pair in enumerate(ports, first_listen_port)]
    return create_redirected_directory(cluster, name, ports, first_listen_port), proxies


def list_client_ports(cluster: Cluster) -> list[int]:
    replicas = tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"]
    return [replica["client_port"] for replica in replicas]
