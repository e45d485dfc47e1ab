"""HM1, HM2, CM8: a cluster without any fault must report "committing".

Ten read-only clients, in two groups 2.5 s apart, close with a `read_latest_slot` pending. --control
awaits the reads.
"""
import asyncio
import time

from cluster_harness import NODES, Cluster
from fenceline import AsyncClient, Client, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish


async def run_readers(cluster: Cluster) -> None:
    # Client i starts at replica i mod 5.
    readers = [AsyncClient(cluster.dir, client_id, is_read_only=True) for client_id in range(1, 11)]
    await asyncio.gather(*(reader.read_latest_slot() for reader in readers))
    for group in (readers[:5], readers[5:]):
        await asyncio.sleep(2.5)
        for reader in group:
            task = asyncio.ensure_future(reader.read_latest_slot())
            if IS_CONTROL:
                await task
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            reader.close()
            await asyncio.gather(task, return_exceptions=True)
            await asyncio.sleep(0.05)


# leader_ingress_commit_time_us = 0 spreads the clients over the replicas, as commits over 2 ms do.
with Cluster(tuning={"busy_poll_us": 0, "leader_ingress_commit_time_us": 0}) as cluster:
    cluster.start_all()
    with Client(cluster.dir, client_id=0) as trader:
        trader.commit(b"first order")
        asyncio.run(run_readers(cluster))
        start_time = time.monotonic()
        alarm_times: list[float] = []
        alarm_codes: list[int | None] = []
        while (elapsed := time.monotonic() - start_time) < 17:
            if trader.commit(b"order", timeout=1).status is not OrderStatus.COMMITTED:
                fail_setup("an order took over 1 s")
            codes = [cluster.get(*node, "health")[0] for node in NODES]
            alarm_codes = max(alarm_codes, codes, key=lambda values: values.count(503))
            if not cluster.status()["committing"]:
                alarm_times.append(elapsed)
            time.sleep(0.1)
    alarm_seconds = alarm_times[-1] - alarm_times[0] if alarm_times else 0
    finish(
        not alarm_times and not alarm_codes,
        "expected 'committing' and /health 200 throughout, got NOT COMMITTING for "
        f"{alarm_seconds:.1f} s while {len(alarm_times)} orders were acknowledged, and a 503 on "
        f"{alarm_codes.count(503)} of 10 nodes",
    )
