"""RD10: a consumer whose last event is a shared session event must continue after a restore.

The backup holds a session of 8 slots, whose events the consumer has taken, and an empty session.
A second empty session is abandoned.
"""
import asyncio

from cluster_harness import Cluster, run_checked
from fenceline import AsyncSubscriber, FencelineError
from site_restore import restore_cluster
from verdict import fail_setup, finish


async def consume_events(cluster: Cluster) -> tuple[int, str]:
    async with AsyncSubscriber(cluster.dir, timeout=10) as subscriber:
        iterator, error_text = subscriber.iterate_events(), ""
        events = [await anext(iterator) for _ in range(10)]
        await asyncio.sleep(1)
        await asyncio.to_thread(restore_cluster, cluster, cluster.root / "backup")
        await asyncio.sleep(5)
        try:
            events.append(await anext(iterator))
        except FencelineError as error:
            error_text = str(error)
        return len(events), error_text


with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(8)[0] != 0 or cluster.submit(0)[0] != 0:
        fail_setup("the shared sessions did not complete")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    if cluster.submit(0)[0] != 0:
        fail_setup("the later session did not complete")
    event_count, error_text = asyncio.run(consume_events(cluster))
    finish(event_count == 11, f"expected 11 shared events; got {event_count} and {error_text!r}")
