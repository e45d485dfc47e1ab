"""CL14, CL17, PY1: an AsyncClient that is closed must not connect later and supersede its
successor.

During an outage, a retry loop connects as client 1 with should_share_links and keeps each
FencelineError for its report. `async with` closes every attempt that times out. After the outage,
one attempt succeeds and trades. With --control, the loop keeps only the text of each error.
"""
import asyncio
import json
import time

from cluster_harness import Cluster
from fenceline import AsyncClient, FencelineError, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

FAILED_ATTEMPT_COUNT, TRADING_SECONDS = 4, 5


async def trade_after_outage(cluster: Cluster) -> str | None:
    """Returns why the successful attempt could not trade, or None."""
    errors: list[object] = []
    async with AsyncClient(cluster.dir, 0, should_share_links=True):
        for index in range(5):
            cluster.kill("replica", index)
        while len(errors) < FAILED_ATTEMPT_COUNT:
            try:
                async with AsyncClient(cluster.dir, 1, should_share_links=True, timeout=1):
                    fail_setup("a session opened without replicas")
            except FencelineError as error:
                errors.append(str(error) if IS_CONTROL else error)
        for index in range(5):
            cluster.start("replica", index)
        try:
            async with AsyncClient(cluster.dir, 1, should_share_links=True, timeout=30) as client:
                end_time = time.monotonic() + TRADING_SECONDS
                while time.monotonic() < end_time:
                    outcome = await client.commit(b"BUY 1 100")
                    if outcome.status is not OrderStatus.COMMITTED:
                        return f"{outcome.status.name}: {outcome.reason}"
                    await asyncio.sleep(0.05)
        except FencelineError as error:
            return f"{error.code.name}: {error}"
    return None


with Cluster() as cluster:
    cluster.start_all()
    failure = asyncio.run(trade_after_outage(cluster))
    exit_code, output, errors = cluster.run("tail", "--no-follow", "--json", "--events")
    if exit_code != 0:
        fail_setup(f"tail exited with {exit_code}: {errors}")
    opening_count = sum(
        record.get("event") == "opened" and record["client"] == 1
        for record in map(json.loads, output.splitlines())
    )
    finish(
        opening_count == 1 and failure is None,
        f"expected 1 session of client 1, which trades; got {opening_count} sessions, and the "
        f"trader's failure: {failure}",
    )
