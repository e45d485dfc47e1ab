"""CO1: a client's large reads must not delay its orders by 5 s, on a downlink of 1 Mbit/s.

The client commits 2 MB of orders, reads them all back at once, and meanwhile commits one small
order after another. With --control, the downlink has 100 Mbit/s.
"""
import asyncio
import sys
import time

from cluster_harness import PIPE, read_line
from fenceline import AsyncClient
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT, ORDER_BYTES, MAX_WAIT_SECONDS = 256, 8000, 5


async def measure_longest_wait(cluster_directory: str) -> float:
    client = AsyncClient(cluster_directory, 0)
    await client.commit_all([b"x" * ORDER_BYTES] * ORDER_COUNT)
    reads = asyncio.gather(
        *(client.read_slot(slot) for slot in range(1, ORDER_COUNT + 1)), return_exceptions=True
    )
    read_start_time, longest_wait = time.monotonic(), 0.0
    while not reads.done() and longest_wait < MAX_WAIT_SECONDS:
        start_time = time.monotonic()
        await client.commit(b"BUY 1 100")
        longest_wait = max(longest_wait, time.monotonic() - start_time)
        await asyncio.sleep(0.1)
    print(f"traded for {time.monotonic() - read_start_time:.1f} s", file=sys.stderr)
    return longest_wait


if sys.argv[1:2] == ["--worker"]:
    print(asyncio.run(measure_longest_wait(sys.argv[2])))
    sys.exit()
with NamespaceCluster() as cluster:
    cluster.start_all()
    namespace_pid = cluster.add_remote_host("10.9.0.50", megabits_per_second=100)
    cluster.limit_bandwidth("downlink", 100 if IS_CONTROL else 1)
    worker = cluster.popen(
        ["nsenter", "-t", namespace_pid, "-n", sys.executable, __file__, "--worker", cluster.dir],
        stdout=PIPE,
    )
    if not (line := read_line(worker)):
        fail_setup("the worker exited without a result")
    finish(
        float(line) < MAX_WAIT_SECONDS,
        f"expected each order within {MAX_WAIT_SECONDS} s; got a wait of {float(line):.1f} s",
    )
