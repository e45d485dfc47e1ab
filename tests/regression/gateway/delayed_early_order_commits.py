"""W10, GW3: an order that a member sends before Login Accepted must never commit.

The member sends its login and an order without reading. The network drops the order's segment for
1 s, so its retransmission arrives after Login Accepted. With --control nothing is dropped.
"""
import signal
import subprocess
import time

from cluster_harness import Cluster
from gateway_support import Gateway, encode_packets, read_log_records, write_logins
from raw_login import send_login
from verdict import IS_CONTROL, expect_failure, finish

expect_failure(is_timing_dependent=True)


def run_nft(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands + "\n", text=True, check=True)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    # The pause guarantees that both packets are sent before Login Accepted.
    gateway.process.send_signal(signal.SIGSTOP)
    connection = send_login(gateway.order_port, 1)
    time.sleep(0.2)
    run_nft("table inet delay { chain input { type filter hook input priority 0; }; }")
    if not IS_CONTROL:
        run_nft(f"add rule inet delay input tcp sport {connection.getsockname()[1]} drop")
    connection.sendall(encode_packets([b"Uearly order"]))
    gateway.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    run_nft("delete table inet delay")
    time.sleep(5)
    payloads = [record["payload"] for record in read_log_records(cluster) if "slot" in record]
    finish(
        not payloads,
        f"expected no order in the log; got {payloads}",
        is_within_ceiling=payloads == ["early order"],
    )
