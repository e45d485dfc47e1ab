"""Trading stops for good although 3 correct replicas and 3 memory nodes reach each other.

Replicas 3 and 4 and memory node 4 crash. Then the one link between follower 2 and memory node 3 is
cut. Replicas 0 to 2 and memory nodes 0 to 2 remain fully connected. --control leaves the link
intact.
"""
import time

from cluster_harness import Cluster, wait_until
from link_proxy import create_proxied_directory
from verdict import IS_CONTROL, fail_setup, finish

TIMEOUT_SECONDS = 30
MAX_WAIT_SECONDS = 5

with Cluster() as cluster:
    directory, (proxy,) = create_proxied_directory(
        cluster, "replica-2", [cluster.base + 23], cluster.base + 60
    )
    cluster.start("replica", 2, dir=directory)
    cluster.start_all()
    for node in (("replica", 3), ("replica", 4), ("memory", 4)):
        cluster.kill(*node)
    cluster.run("admin", "transfer-leadership", "--to", 0)
    time.sleep(5)
    if cluster.submit()[0] != 0 or not wait_until(
        lambda: cluster.set_leader(0) and cluster.metrics("replica", 0).get("fast_path"), 30
    ):
        fail_setup(f"replica 0 does not lead on the fast path: {cluster.states()}")

    proxy.set_cut(not IS_CONTROL)
    time.sleep(0.5)
    start_time = time.monotonic()
    exit_code, _, error = cluster.submit(client=1, timeout=TIMEOUT_SECONDS)
    wait_seconds = time.monotonic() - start_time
    print("submit:", exit_code, error)
    print(cluster.run("status")[1])
    for replica in range(3):
        metrics = cluster.metrics("replica", replica)
        print(
            "replica",
            replica,
            {
                key: metrics.get(key)
                for key in ("term", "fast_path", "active_memory_nodes", "delivered_batches")
            },
            "health",
            cluster.get("replica", replica, "health")[0],
        )
    finish(
        exit_code == 0 and wait_seconds <= MAX_WAIT_SECONDS,
        f"expected an acknowledgment within {MAX_WAIT_SECONDS} s; got "
        f"{'one' if exit_code == 0 else 'none'} after {wait_seconds:.1f} s",
    )
