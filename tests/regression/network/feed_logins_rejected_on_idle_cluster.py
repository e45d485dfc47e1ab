"""60 members log in to the feed of a gateway with a link of 1 Gbit/s, for new messages only, and
retry after 1 s.

The cluster is healthy and idle, so no login may be rejected. About 19 MiB of log follow the last
checkpoint. With `--control`, a leader transfer first makes a new checkpoint.
"""
import json
import socket
import struct
import subprocess
import threading
import time

import tomllib
from cluster_harness import NULL, PIPE, JsonObject, is_clean, read_line, wait_until
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, fail_setup, finish

MEMBER_COUNT, DURATION_S, GATEWAY_ADDRESS = 60, 45, "10.9.0.50"
accepted_connections, rejections = [], []


def log_in_until_accepted(port: int, login: JsonObject) -> None:
    request = f"L{login['username']:<6}{login['password']:<10}{'':>10}{0:>20}".encode()
    while True:
        try:
            connection = socket.create_connection((GATEWAY_ADDRESS, port))
            connection.sendall(struct.pack(">H", len(request)) + request)
            reply = connection.recv(4096)
        except OSError:
            return
        if reply[2:3] == b"A":
            accepted_connections.append(connection)
            return
        rejections.append(reply[3:].decode(errors="replace"))
        connection.close()
        time.sleep(1)


with NamespaceCluster(clients=20) as cluster:
    cluster.start_all()
    if not is_clean(cluster.bench(3, rate=20000, clients=20, size=256).wait_for_report()):
        fail_setup("the load that writes the log failed")
    if IS_CONTROL and cluster.run("admin", "transfer-leadership")[0] != 0:
        fail_setup("transfer-leadership failed")
    namespace_pid = cluster.add_host("gateway", GATEWAY_ADDRESS)
    cluster.limit_bandwidth("gateway", 1000)
    feed_port = cluster.base + 61
    gateway = cluster.spawn_on_host(
        namespace_pid,
        "gateway",
        "--allow-plaintext",
        "--listen-host",
        GATEWAY_ADDRESS,
        "--order-port",
        feed_port - 1,
        "--feed-port",
        feed_port,
        stdout=PIPE,
        stderr=NULL,
    )
    read_line(gateway)
    time.sleep(2)
    login = tomllib.loads((cluster.dir / "gateway.toml").read_text())["feeds"][0]
    for _ in range(MEMBER_COUNT):
        threading.Thread(target=log_in_until_accepted, args=(feed_port, login), daemon=True).start()
    duration_s = wait_until(lambda: len(accepted_connections) == MEMBER_COUNT, DURATION_S)
    link = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "gateway"]))[0]
    print("states:", cluster.states(), "| last rejection:", ascii(rejections[-1:]))
    finish(
        duration_s is not None and not rejections,
        f"expected {MEMBER_COUNT} accepted logins and 0 rejections; got "
        f"{len(accepted_connections)} in {duration_s or DURATION_S} s, with {len(rejections)} "
        f"rejections and {link['stats64']['tx']['bytes'] >> 20} MiB received",
    )
