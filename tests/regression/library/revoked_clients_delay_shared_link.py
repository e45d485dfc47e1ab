"""CL7: revoked clients do not affect another client that shares their links.

One event loop starts 200 clients, whose keys the operator has revoked, and then a valid one. All
set should_share_links, and the replicas are 40 ms of round trip away. With --control no key is
revoked.
"""
import asyncio
import time

from cluster_harness import Cluster, run_checked
from distant_directory import create_distant_directory
from fenceline import AsyncClient
from verdict import IS_CONTROL, expect_failure, finish

REVOKED_COUNT = 200
MAX_LATENCY_SECONDS = 5
ATTEMPT_COUNT = 5

expect_failure(is_timing_dependent=True)


async def measure_first_order(directory: str) -> tuple[str, float]:
    clients = [
        AsyncClient(directory, client_id, should_share_links=True)
        for client_id in range(REVOKED_COUNT + 1)
    ]
    start_time = time.monotonic()
    outcome = await clients[-1].commit(b"BUY 100 23647")
    latency = round(time.monotonic() - start_time, 1)
    for client in clients:
        client.close()
    return outcome.status.name, latency


with Cluster(clients=REVOKED_COUNT + 1) as cluster:
    cluster.start_all()
    member_directory = create_distant_directory(cluster)
    for client_id in range(0 if IS_CONTROL else REVOKED_COUNT):
        run_checked(cluster, "admin", "revoke-client", "--client", client_id)
    # The valid client's position in the queues of dials varies.
    for _ in range(ATTEMPT_COUNT):
        status, latency = asyncio.run(measure_first_order(str(member_directory)))
        if latency >= MAX_LATENCY_SECONDS:
            break
    finish(
        status == "COMMITTED" and latency < MAX_LATENCY_SECONDS,
        f"expected the valid client's first order COMMITTED within {MAX_LATENCY_SECONDS} s; "
        f"got {status} after {latency} s",
        is_within_ceiling=status == "COMMITTED" and latency < 45,
    )
