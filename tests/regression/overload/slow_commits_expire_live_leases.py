"""Slow disks must not expire the leases of live clients (SE3), nor stop all orders.

2,000 clients, each with its own Poller and so its own lease, send 1,000 orders/s together. Each
disk write takes 150 ms for 24 s. With `--control` the same clients share 8 leases.
"""
import time

from cluster_harness import Cluster
from stress_support import PollerLoad, start_memory_nodes_with_latency, use_tmpfs
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_COUNT, PROCESS_COUNT = 2000, 8
WRITE_LATENCY_MS = 150

use_tmpfs()
with Cluster(clients=CLIENT_COUNT, tuning={}) as cluster:
    flag_path = start_memory_nodes_with_latency(cluster, WRITE_LATENCY_MS)
    cluster.start_all()
    clients_per_poller = CLIENT_COUNT // PROCESS_COUNT if IS_CONTROL else 1
    load = PollerLoad(cluster, CLIENT_COUNT, clients_per_poller, "l", 1000, PROCESS_COUNT)
    if not load.wait_for_sessions(120):
        fail_setup(f"the sessions did not open: {load.get_latest()}")
    load.start_orders()
    start_time = time.monotonic()
    time.sleep(2)
    flag_path.touch()
    time.sleep(24)
    flag_path.unlink()
    time.sleep(4)
    rows = load.list_rows_since(start_time)
    if (round_ms := max(row["round_ms"] for row in rows)) > 2000:
        fail_setup(f"a client process did not poll for {round_ms} ms")
    expired_count = load.get_latest()["expired"]
    finish(
        expired_count == 0,
        f"expected no live lease to expire; got {expired_count} of {CLIENT_COUNT} expired, and a "
        f"longest wait of {max(row['oldest_ms'] for row in rows)} ms",
        is_within_ceiling=cluster.submit(timeout=30)[0] == 0,
    )
