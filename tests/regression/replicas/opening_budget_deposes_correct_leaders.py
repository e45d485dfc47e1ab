"""P5, CO1: a correct leader that needs over 1.6 s to copy a tail must keep its term, because a
successor would copy it from the start.

Memory node 2 misses 24 MB of orders. Stalls of memory nodes 3 and 4 raise the leader timeout; then
they and the leader crash, and node 2 returns. Every replica has 60 Mbit/s to each memory node.
--control omits that limit.
"""
import re
import signal
import time

from cluster_harness import Cluster, wait_until
from link_proxy import create_proxied_directory
from verdict import IS_CONTROL, fail_setup, finish

BYTES_PER_SECOND = 7_500_000
STALL_COUNT, STALL_SECONDS = 6, 1.2
MAX_WAIT_SECONDS = 5
MIN_TAIL_LENGTH = 100
MAX_SETUP_COUNT = 5


def create_tail(cluster: Cluster) -> None:
    cluster.run("admin", "transfer-leadership", "--to", 0)
    if not wait_until(lambda: cluster.metrics("replica", 0).get("fast_path"), 10):
        fail_setup("the log is not on the fast path")
    time.sleep(1)
    cluster.kill("memory", 2)
    for _ in range(30):
        if cluster.submit(count=100, size=8000)[0] != 0:
            fail_setup("the initial orders were not committed")
    for _ in range(STALL_COUNT):
        for number, seconds in ((signal.SIGSTOP, STALL_SECONDS), (signal.SIGCONT, 0.3)):
            for node in (3, 4):
                cluster.nodes["memory", node].send_signal(number)
            time.sleep(seconds)


def check_recovery(cluster: Cluster) -> None:
    """Returns only if the opening had no long tail, because a checkpoint had removed it."""
    proxies = []
    for replica in range(5):
        directory, replica_proxies = create_proxied_directory(
            cluster,
            f"replica-{replica}",
            range(cluster.base + 20, cluster.base + 25),
            cluster.base + 60 + 5 * replica,
        )
        proxies += replica_proxies
        cluster.start("replica", replica, dir=directory)
    cluster.start_all()
    create_tail(cluster)
    for proxy in proxies:
        proxy.bytes_per_second = None if IS_CONTROL else BYTES_PER_SECOND
    crashing_nodes = (("memory", 3), ("memory", 4), ("replica", 0))
    for node in crashing_nodes:
        cluster.nodes[node].send_signal(signal.SIGSTOP)
    for node in crashing_nodes:
        cluster.kill(*node)
    cluster.start("memory", 2)
    if not wait_until(lambda: cluster.metrics("replica", 2).get("active_memory_nodes") == 3, 10):
        fail_setup("memory node 2 did not return")
    heal_time = time.monotonic()
    exit_code = cluster.submit(client=2, timeout=60)[0]
    wait_seconds = time.monotonic() - heal_time
    copy_count = sum(
        int(length) >= MIN_TAIL_LENGTH
        for replica in range(1, 5)
        for length in re.findall(r"copying (\d+) batches", cluster.log("replica", replica))
    )
    # A tail of heartbeats has many batches too, but takes no time.
    has_long_tail = copy_count > 0 and (IS_CONTROL or wait_seconds >= 1)
    if exit_code != 0 or has_long_tail or wait_seconds > MAX_WAIT_SECONDS:
        finish(
            exit_code == 0 and wait_seconds <= MAX_WAIT_SECONDS,
            f"expected an acknowledgment within {MAX_WAIT_SECONDS} s of healing; got "
            f"{'one' if exit_code == 0 else 'none'} after {wait_seconds:.1f} s and {copy_count} "
            "copies of the tail",
        )


for _ in range(MAX_SETUP_COUNT):
    with Cluster() as new_cluster:
        check_recovery(new_cluster)
fail_setup(f"no leader had a tail of {MIN_TAIL_LENGTH} batches in {MAX_SETUP_COUNT} clusters")
