"""HM5: a feed-only gateway must not be healthy while the cluster commits nothing.

All replicas are dead. The gateway starts without an index, and reads the 8 MB history through
links of 200 kB/s each. With --control the links have no limit.
"""
import socket
import time
from unittest import mock

import link_proxy
from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish


class DownlinkProxy(link_proxy.LinkProxy):
    """Throttles the direction from the memory nodes."""

    def copy_bytes(
        self, source: socket.socket, destination: socket.socket, can_throttle: bool
    ) -> None:
        super().copy_bytes(source, destination, not can_throttle)


with Cluster() as cluster:
    cluster.start_all()
    for _ in range(40):
        if cluster.submit(200, size=1000)[0] != 0:
            fail_setup("the orders did not commit")
    ports = [
        int(line.split()[-1])
        for line in (cluster.dir / "cluster.toml").read_text().splitlines()
        if line.startswith("port = ")
    ]
    with mock.patch.object(link_proxy, "LinkProxy", DownlinkProxy):
        directory, proxies = link_proxy.create_proxied_directory(
            cluster, "gateway", ports[5:], cluster.base + 70
        )
    for proxy in proxies:
        proxy.bytes_per_second = None if IS_CONTROL else 200_000
    write_logins(directory, {}, feeds=[None])
    for index in range(5):
        cluster.kill("replica", index)
    gateway = Gateway(cluster, directory=directory)
    time.sleep(5)
    codes = []
    for _ in range(10):
        codes.append(gateway.get_health()[0])
        time.sleep(1)
    finish(200 not in codes, f"expected 503 from 5 s to 15 s after the start; got {codes}")
