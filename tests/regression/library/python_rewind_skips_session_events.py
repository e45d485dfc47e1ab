"""RD6, RD10: a restore that abandons buffered slots must not remove the kept session events.

The consumer has taken slot 1 with `iterate_orders`, and calls `iterate_events` only after the
restore. A checkpoint follows the close of the first session.
"""
import asyncio
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import AsyncSubscriber
from site_restore import restore_cluster
from verdict import finish


async def read_next_events(cluster: Cluster) -> tuple[object, object]:
    """Returns the event after slot 1, from a new subscriber and from the running one."""
    async with AsyncSubscriber(cluster.dir, timeout=120) as subscriber:
        await anext(subscriber.iterate_orders())
        await asyncio.sleep(1)
        await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
        await asyncio.to_thread(run_checked, cluster, "submit", "--client", 3, input="later\n")
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline and not subscriber.get_generation():
            await asyncio.sleep(0.1)
        event = await anext(subscriber.iterate_events())
    async with AsyncSubscriber(cluster.dir, 2, timeout=120) as subscriber:
        return await anext(subscriber.iterate_events()), event


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="shared\n")
    time.sleep(10)  # Idle batches fill a checkpoint interval.
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    run_checked(cluster, "submit", "--client", 2, input="abandoned\n")
    expected_event, event = asyncio.run(read_next_events(cluster))
    finish(event == expected_event, f"expected {expected_event}; got {event}")
