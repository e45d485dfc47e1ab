"""R3: a planned promotion must pause trading only briefly, or be refused.

The link from the operator's host to each memory node of the standby carries 2.4 MB/s, and the
clients send 2.4 MB/s, so the Copy step never catches up. With --control the link is unlimited.
"""
import threading
import time

import fenceline
from cluster_harness import SMALL, Cluster
from link_proxy import create_proxied_directory
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, finish

BYTES_PER_SECOND = 2_400_000
ORDER_BYTES = 8000
MAX_WAIT_SECONDS = 5

expect_failure()

waits: list[float] = []


def commit_until(client: fenceline.Client, is_done: threading.Event) -> None:
    order_count = BYTES_PER_SECOND // ORDER_BYTES // 10
    while not is_done.is_set():
        start_time = time.monotonic()
        client.commit_all(b"x" * ORDER_BYTES for _ in range(order_count))
        waits.append(time.monotonic() - start_time)
        is_done.wait(max(0.1 - waits[-1], 0))


with Cluster(tuning={**SMALL, "checkpoint_interval_bytes": 32 << 20}) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 1500, size=ORDER_BYTES, client=1)
    ports = range(cluster.base + 120, cluster.base + 123)
    directory, proxies = create_proxied_directory(cluster, "operator", ports, 15000)
    for proxy in proxies:
        proxy.bytes_per_second = None if IS_CONTROL else BYTES_PER_SECOND
    is_done = threading.Event()
    with fenceline.Client(cluster.dir, 0, timeout=120) as client:
        thread = threading.Thread(target=commit_until, args=(client, is_done))
        thread.start()
        start_time = time.monotonic()
        result = cluster.run(*west.get_promote_arguments(), dir=directory, timeout=150)
        print(f"after {time.monotonic() - start_time:.1f} s, {describe_result(result)}")
        time.sleep(2)
        is_done.set()
        thread.join()
    finish(
        max(waits) < MAX_WAIT_SECONDS,
        f"expected no order to wait {MAX_WAIT_SECONDS} s; got {max(waits):.1f} s",
    )
