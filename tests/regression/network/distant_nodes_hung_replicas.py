"""CO1: with 2 faulty replicas and 2 faulty memory nodes, no order waits 5 s.

All hosts are a round trip of 140 ms apart, and two memory nodes are down. Under 1,000 orders/s, the
leader and one follower hang. With --control, no replica hangs.
"""
import signal
import time

from emulated_cluster import EmulatedCluster
from verdict import IS_CONTROL, expect_failure, finish

expect_failure(is_timing_dependent=True)

with EmulatedCluster(clients=16) as cluster:
    cluster.create_tunnels("--delay-us=70000", congestion_control="bbr")
    cluster.start_all()
    for node_id in range(2):
        cluster.kill("memory", node_id)
    bench = cluster.bench(18, rate=1000, clients=16)
    time.sleep(6)
    leader_id = cluster.status()["leader"]
    for offset in () if IS_CONTROL else (0, 2):
        cluster.nodes["replica", (leader_id + offset) % 5].send_signal(signal.SIGSTOP)
    report = bench.wait_for_report()
    max_wait = report["ack_latency_us"]["max"] / 1e6
    finish(
        max_wait < 5,
        f"expected each order within 5 s, got {max_wait:.1f} s",
        is_within_ceiling=max_wait < 12 and report["acknowledged"] == report["offered"],
    )
