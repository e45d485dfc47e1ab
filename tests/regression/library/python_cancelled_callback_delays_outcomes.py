"""An `on_outcome` that raises CancelledError must not delay the later outcomes.

A callback raises it if it reads a cancelled future. With --control it raises ValueError.
"""
import asyncio
from contextlib import suppress

from cluster_harness import Cluster
from fenceline import AsyncClient, OrderOutcome
from verdict import IS_CONTROL, finish

ORDER_COUNT = 2000


async def count_outcomes(cluster: Cluster) -> int:
    outcomes: list[OrderOutcome] = []
    completion = asyncio.Event()

    def record_outcome(outcome: OrderOutcome) -> None:
        outcomes.append(outcome)
        if len(outcomes) == ORDER_COUNT:
            completion.set()
        raise ValueError() if IS_CONTROL else asyncio.CancelledError()

    asyncio.get_running_loop().set_exception_handler(lambda loop, context: None)
    client = AsyncClient(cluster.dir, 1, on_outcome=record_outcome)
    for _ in range(ORDER_COUNT):
        await client.submit(b"BUY 1 100")
    with suppress(TimeoutError):
        await asyncio.wait_for(completion.wait(), 30)
    client.close()
    return len(outcomes)


with Cluster() as cluster:
    cluster.start_all()
    outcome_count = asyncio.run(count_outcomes(cluster))
    finish(outcome_count == ORDER_COUNT, f"expected {ORDER_COUNT} outcomes; got {outcome_count}")
