"""GW12: the feed must take at most about 370 MiB, plus 0.5 MiB for each stalled connection.

2,000 logins follow the end of the log over TLS and read nothing, while 4 MB of orders commit. With
--control they use plaintext.
"""
import re
import resource
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_harness import NULL, Cluster
from gateway_support import PASSWORD, Gateway, encode_packets, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

READER_COUNT = 2000
MAX_GROWTH_MIB = 370 + READER_COUNT // 2

expect_failure(is_timing_dependent=True)


def get_resident_mib(gateway: Gateway) -> int:
    status = Path(f"/proc/{gateway.process.pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) // 1024


def open_stalled_login(gateway: Gateway, context: ssl.SSLContext | None) -> socket.socket:
    connection = socket.socket()
    # Ethernet's segment size and a small window keep the kernel's buffers small.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    connection.settimeout(30)
    connection.connect(("127.0.0.1", gateway.feed_port))
    if context:
        connection = context.wrap_socket(connection)
    connection.sendall(encode_packets([f"L{'FEED':<6}{PASSWORD:<10}{'':>10}{0:>20}99999".encode()]))
    if connection.recv(33)[2:3] != b"A":
        fail_setup("a feed login was not accepted")
    return connection


hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {15: "answers"}, feeds=[None])
    certificate_path, key_path = cluster.root / "gateway.crt", cluster.root / "gateway.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
        + ["-nodes", "-subj", "/CN=gateway", "-keyout", key_path, "-out", certificate_path],
        check=True,
        stderr=NULL,
    )
    tls_options = () if IS_CONTROL else ("--tls-cert", certificate_path, "--tls-key", key_path)
    context = None if IS_CONTROL else ssl.create_default_context(cafile=certificate_path)
    if context:
        context.check_hostname = False
    gateway = Gateway(cluster, options=("--threads", 1, *tls_options))
    gateway.wait_until_healthy(60)
    start_mib = get_resident_mib(gateway)
    with ThreadPoolExecutor(32) as executor:
        connections = list(
            executor.map(open_stalled_login, [gateway] * READER_COUNT, [context] * READER_COUNT)
        )
    if cluster.submit(40_000, 100, timeout=60)[0] != 0:
        fail_setup("the orders were not acknowledged")
    time.sleep(10)
    if gateway.get_metric("gateway_connections") != READER_COUNT:
        fail_setup("the gateway has closed some connections")
    growth_mib = get_resident_mib(gateway) - start_mib
    finish(
        growth_mib <= MAX_GROWTH_MIB * 1.1,
        f"expected growth of at most about {MAX_GROWTH_MIB} MiB; got {growth_mib} MiB",
        is_within_ceiling=growth_mib < 2 * MAX_GROWTH_MIB,
    )
