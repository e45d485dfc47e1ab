"""CM8, CO14: one host name that DNS does not answer delays `status` and every `admin` command.

--control answers that name with NXDOMAIN, so the same node is down.
"""
import socket
import time
from typing import Any, cast

from namespace_cluster import NamespaceCluster, get_host_name
from verdict import IS_CONTROL, finish


class FilteringSocket:
    """Drops the DNS replies for replica-4."""

    def __init__(self, inner_socket: socket.socket) -> None:
        self.inner_socket, self.recvfrom = inner_socket, inner_socket.recvfrom

    def sendto(self, reply: bytes, peer: Any) -> None:
        if b"replica4" not in reply.lower():
            self.inner_socket.sendto(reply, peer)


with NamespaceCluster(uses_names=True) as cluster:
    cluster.start_all()
    del cluster.records[get_host_name("replica", 4)]
    for server in [] if IS_CONTROL else cluster.name_servers:
        server.socket = cast(socket.socket, FilteringSocket(server.socket))
    durations = []
    for arguments in (("status",), ("admin", "revoke-client", "--client", "5")):
        start_time = time.monotonic()
        cluster.run(*arguments, timeout=60)
        durations.append(round(time.monotonic() - start_time, 1))
    finish(
        max(durations) < 3, f"expected status and revoke-client within 3 s each; got {durations} s"
    )
