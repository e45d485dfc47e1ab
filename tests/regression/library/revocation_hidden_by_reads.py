"""CL8: a connected, polling client whose key is revoked gets every final outcome, and then
on_closed.

The client trades while READER_COUNT tasks each keep one read of a recent slot pending. With
--control, there are 100 such tasks, which is below the 128 queries that a client keeps active.
"""
import asyncio

from cluster_harness import NULL, Cluster
from fenceline import AsyncClient, FencelineError, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

READER_COUNT = 100 if IS_CONTROL else 200
TIMEOUT_SECONDS, WAIT_SECONDS = 5, 20


async def revoke_trading_client(cluster: Cluster) -> tuple[FencelineError | None, int]:
    """Returns the error that ended the submissions, or None, and the count of orders that are still
    unknown.
    """
    statuses = {}
    async with AsyncClient(
        cluster.dir,
        1,
        timeout=TIMEOUT_SECONDS,
        on_outcome=lambda outcome: statuses.update({outcome.order_number: outcome.status}),
    ) as client:
        slot = (await client.commit(b"BUY 1 100")).slot

        async def repeat_read() -> None:
            while True:
                await client.read_slot(slot)

        async def submit_orders() -> None:
            while True:
                await client.submit(b"BUY 1 100")
                await asyncio.sleep(0.002)

        readers = [asyncio.create_task(repeat_read()) for _ in range(READER_COUNT)]
        submitter = asyncio.create_task(submit_orders())
        await asyncio.sleep(1)
        revocation = cluster.spawn("admin", "revoke-client", "--client", 1, stdout=NULL)
        await asyncio.wait([submitter], timeout=WAIT_SECONDS)
        if await asyncio.to_thread(revocation.wait, 30) != 0:
            fail_setup(f"revoke-client exited with {revocation.returncode}")
        for task in (*readers, submitter):
            task.cancel()
        result = (await asyncio.gather(*readers, submitter, return_exceptions=True))[-1]
    return (result if isinstance(result, FencelineError) else None), list(statuses.values()).count(
        OrderStatus.UNKNOWN
    )


with Cluster() as cluster:
    cluster.start_all()
    error, unknown_count = asyncio.run(revoke_trading_client(cluster))
    finish(
        error is not None and unknown_count == 0,
        "expected the client to close with UNAUTHORIZED and no unknown order; got "
        f"{error.code.name if error else f'no close within {WAIT_SECONDS} s'} and {unknown_count} "
        "unknown orders",
    )
