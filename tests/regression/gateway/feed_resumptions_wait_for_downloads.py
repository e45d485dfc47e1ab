"""Feed members that resume at a retained slot on another gateway must be accepted and served.

The gateway has a link of 1 Gbit/s, the cluster is healthy and idle, and about 19 MiB of log follow
the last checkpoint. 100 members each miss the last 10 slots, as after the crash of their gateway.
They repeat a rejected login after 1 s. With --control a leader transfer first writes a new
checkpoint.
"""
import json
import socket
import subprocess
import threading
import time

from cluster_harness import NULL, PIPE, is_clean, read_line, run_checked, wait_until
from gateway_support import PASSWORD, encode_packets, write_logins
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

MEMBER_COUNT, TIMEOUT_SECONDS, GATEWAY_ADDRESS = 100, 90, "10.9.0.50"
MAX_WAIT_SECONDS = 5

expect_failure(is_timing_dependent=True)
message_times: list[float] = []
rejections: list[bytes] = []
connections: list[socket.socket] = []


def resume_feed(port: int, slot: int) -> None:
    """Returns once the message of `slot` has arrived."""
    login = f"L{'FEED':<6}{PASSWORD:<10}{'':>10}{slot:>20}99999".encode()
    while True:
        try:
            connection = socket.create_connection((GATEWAY_ADDRESS, port))
            connection.sendall(encode_packets([login]))
            stream = connection.makefile("rb")
            while (packet := stream.read(int.from_bytes(stream.read(2))))[:1] in (b"A", b"H"):
                pass
            if packet[:1] == b"S":
                connections.append(connection)
                return message_times.append(time.monotonic())
            rejections.append(packet + b" " + stream.read(int.from_bytes(stream.read(2)))[1:])
        except OSError:
            return
        connection.close()
        time.sleep(1)


with NamespaceCluster(clients=20) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    if not is_clean(cluster.bench(3, rate=20000, clients=20, size=256).wait_for_report()):
        fail_setup("the load that writes the log failed")
    if IS_CONTROL:
        run_checked(cluster, "admin", "transfer-leadership")
        time.sleep(1)
    if cluster.submit(10)[0] != 0:
        fail_setup("the last 10 orders were not acknowledged")
    slot = cluster.status()["last_slot"] - 9
    namespace_pid = cluster.add_host("gateway", GATEWAY_ADDRESS)
    cluster.limit_bandwidth("gateway", 1000)
    feed_port = cluster.base + 61
    ports = ("--order-port", feed_port - 1, "--feed-port", feed_port)
    listen_options = ("--allow-plaintext", "--listen-host", GATEWAY_ADDRESS)
    read_line(
        cluster.spawn_on_host(
            namespace_pid, "gateway", *listen_options, *ports, stdout=PIPE, stderr=NULL
        )
    )
    time.sleep(3)
    start_time = time.monotonic()
    for _ in range(MEMBER_COUNT):
        threading.Thread(target=resume_feed, args=(feed_port, slot), daemon=True).start()
    wait_until(lambda: len(message_times) == MEMBER_COUNT, TIMEOUT_SECONDS)
    wait_seconds = max(message_times, default=time.monotonic()) - start_time
    link = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "gateway"]))[0]
    print("states:", cluster.states(), "| last rejection:", rejections[-1:])
    finish(
        len(message_times) == MEMBER_COUNT and not rejections and wait_seconds <= MAX_WAIT_SECONDS,
        f"expected {MEMBER_COUNT} resumed members within {MAX_WAIT_SECONDS} s and no rejection; got"
        f" {len(message_times)} after {wait_seconds:.1f} s, {len(rejections)} rejections and"
        f" {link['stats64']['tx']['bytes'] >> 20} MiB on the gateway's link",
        is_within_ceiling=len(message_times) == MEMBER_COUNT and wait_seconds < 60,
    )
