"""An order must not be sent long after its timeout, also if that is the client's default.

An AsyncClient with timeout=1 has lost the cluster for 6 s, and 10 tasks commit at its start. Nine
have staggered timeouts, and the last has the default. With --control it passes timeout=1 itself.
"""
import asyncio
import time

import fenceline
from cluster_harness import Cluster
from verdict import IS_CONTROL, finish


async def commit_orders(cluster: Cluster) -> list[tuple[str, float]]:
    async with fenceline.AsyncClient(cluster.dir, 1, timeout=1, max_pending_orders=1) as client:
        await client.commit(b"first", timeout=10)
        for index in range(5):
            cluster.kill("replica", index)
        await asyncio.sleep(0.3)
        start_time = time.monotonic()

        async def commit_order(index: int) -> tuple[str, float]:
            timeout = 0.7 * (index + 1) if index < 9 else 1 if IS_CONTROL else None
            try:
                outcome = await client.commit(b"BUY %d" % index, timeout=timeout)
                result = outcome.status.name
            except fenceline.FencelineError as error:
                result = error.code.name
            return result, round(time.monotonic() - start_time, 1)

        tasks = [asyncio.create_task(commit_order(index)) for index in range(10)]
        await asyncio.sleep(6)
        for index in range(5):
            cluster.start("replica", index)
        return await asyncio.gather(*tasks)


with Cluster() as cluster:
    cluster.start_all()
    results = asyncio.run(commit_orders(cluster))
    finish(
        results[-1][1] < 3,
        f"expected an outcome within 3 s for a timeout of 1 s; got {results[-1]}",
    )
