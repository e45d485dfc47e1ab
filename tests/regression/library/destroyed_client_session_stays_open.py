"""O7, SE2: the leased session of a destroyed client closes within 15 s. No replica lies.

Client 1 sends its opening to replica 1 while the leader is paused, and is then destroyed. Client 2
keeps the lease alive. Replica 1 is paused for 45 s, during which the leader restarts. With
--control that pause lasts 5 s.
"""
import asyncio
import json
import signal

from cluster_harness import STABLE, Cluster, run_checked
from fenceline import AsyncClient
from verdict import IS_CONTROL, fail_setup, finish


async def read_session_events(cluster: Cluster) -> list[str]:
    """Returns those of client 1, 16 s after the end of the pause."""
    async with AsyncClient(cluster.dir, 2, has_lease=True) as lease_holder:
        await lease_holder.commit(b"BUY 100 23647")
        cluster.nodes["replica", 0].send_signal(signal.SIGSTOP)
        client = AsyncClient(cluster.dir, 1, has_lease=True)
        await asyncio.sleep(0.2)
        cluster.nodes["replica", 1].send_signal(signal.SIGSTOP)
        client.close()
        cluster.kill("replica", 0)
        cluster.start("replica", 0)
        await asyncio.sleep(5 if IS_CONTROL else 45)
        cluster.nodes["replica", 1].send_signal(signal.SIGCONT)
        await asyncio.sleep(16)
        arguments = ("tail", "--no-follow", "--events", "--json")
        output = await asyncio.to_thread(run_checked, cluster, *arguments)
    records = map(json.loads, output.splitlines())
    return [record["cause"] or "opened" for record in records if record["client"] == 1]


with Cluster(tuning={**STABLE, "leader_timeout_us": 1_000_000}) as cluster:
    cluster.start_all()
    if not cluster.set_leader(0):
        fail_setup("replica 0 is not the leader")
    events = asyncio.run(read_session_events(cluster))
    finish(
        events[-1:] != ["opened"],
        "expected no open session of the destroyed client 16 s after the pause; got the events"
        f" {events}",
    )
