"""A new leader with a slow link keeps its term for up to 25.6 s while it copies a tail, and nothing
commits.

Memory node 2 misses 24 MB of orders. Stalls of memory nodes 3 and 4 raise the leader timeout; then
they and the leader crash, and node 2 returns, which ends the outage. The next leader, replica 1,
has 8 Mbit/s to each memory node. Three correct replicas and three memory nodes reach each other at
full speed. --control omits the stalls.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from link_proxy import create_proxied_directory
from verdict import IS_CONTROL, fail_setup, finish

STALL_COUNT = 0 if IS_CONTROL else 6
STALL_SECONDS = 1.2
SLOW_BYTES_PER_SECOND = 1_000_000
MAX_WAIT_SECONDS = 5

with Cluster() as cluster:
    directory, proxies = create_proxied_directory(
        cluster, "replica-1", range(cluster.base + 20, cluster.base + 25), cluster.base + 60
    )
    cluster.start("replica", 1, dir=directory)
    cluster.start_all()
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

    for proxy in proxies:
        proxy.bytes_per_second = SLOW_BYTES_PER_SECOND
    # Stopping all three first makes the crashes simultaneous, so no opening trims the tail between
    # them.
    crashing_nodes = (("memory", 3), ("memory", 4), ("replica", 0))
    for kind, index in crashing_nodes:
        cluster.nodes[kind, index].send_signal(signal.SIGSTOP)
    for kind, index in crashing_nodes:
        cluster.kill(kind, index)
    cluster.start("memory", 2)
    if not wait_until(lambda: cluster.metrics("replica", 2).get("active_memory_nodes") == 3, 10):
        fail_setup("memory node 2 did not return")
    heal_time = time.monotonic()
    exit_code = cluster.submit(client=2, timeout=60)[0]
    wait_seconds = time.monotonic() - heal_time
    print(
        "".join(
            sorted(
                line
                for replica in range(5)
                for line in cluster.log("replica", replica).splitlines(True)
                if "opening" in line
            )
        )
    )
    finish(
        exit_code == 0 and wait_seconds <= MAX_WAIT_SECONDS,
        f"expected an acknowledgment within {MAX_WAIT_SECONDS} s of healing; got "
        f"{'one' if exit_code == 0 else 'none'} after {wait_seconds:.1f} s",
    )
