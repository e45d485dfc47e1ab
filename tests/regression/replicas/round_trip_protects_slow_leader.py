"""A leader that delays orders by 240 ms must be deposed on a fast network with a 20 ms round trip.

Replica 0 leads with the behavior `favor`. --control uses a round trip of 0.2 ms.
"""
import time

from emulated_cluster import EmulatedCluster
from network_cluster import run_command
from sized_cluster import SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

DELAY_US = 100 if IS_CONTROL else 10_000
LIE_SECONDS = 20


class DistantCluster(SizedCluster, EmulatedCluster):
    pass


# A stall of the machine's disk would excuse the leader, correctly.
with DistantCluster(clients=64, durability="memory") as cluster:
    cluster.create_tunnels(f"--delay-us={DELAY_US}", congestion_control="bbr")
    # With an MTU of 1,500, the emulator's CPU time limits the rate.
    run_command("ip", "link", "set", "tunnel0", "mtu", 9000)
    for prefix in map(cluster.get_prefix, cluster.hosts):
        run_command(*prefix, "ip", "link", "set", "tunnel0", "mtu", 9000)
    for index, host in enumerate(cluster.hosts):
        run_command(*cluster.get_prefix(host), "ip", "link", "set", "eth0", "mtu", 9100)
        run_command("ip", "link", "set", f"port{index}", "mtu", 9100)
    cluster.start_liar(0)
    cluster.start_all()
    if not cluster.set_leader(0):
        fail_setup("replica 0 did not become the leader")
    bench = cluster.bench(LIE_SECONDS + 2, 500, 20)
    time.sleep(2)
    cluster.set_behavior(0, "favor")
    start_time = time.monotonic()
    while time.monotonic() < start_time + LIE_SECONDS and cluster.status().get("leader") == 0:
        time.sleep(0.3)
    term_seconds = time.monotonic() - start_time
    latency = bench.wait_for_report()["ack_latency_us"]
    finish(
        term_seconds < 5,
        f"expected the liar's deposition within 5 s, got a term of at least {term_seconds:.1f} s, "
        f"p50 {latency['p50'] / 1000:.0f} ms and p99 {latency['p99'] / 1000:.0f} ms",
    )
