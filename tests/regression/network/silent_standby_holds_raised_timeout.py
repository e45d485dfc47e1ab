"""CO1: after a slow period, two replicas that reach no memory node must not delay an order by 5 s.

50 clients commit a burst through slow links to the memory nodes, which raises their timeouts. The
links recover, and the clients stay idle. The leader and one follower then lose their links to the
memory nodes, and each client commits one order.
--control omits the slow period. --pauses pauses the memory nodes instead of limiting their links.
--hang stops the two replicas instead of cutting their links.
"""
import asyncio
import signal
import sys
import time

from fenceline import AsyncClient
from network_cluster import run_command
from sized_cluster import SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_COUNT, MAX_WAIT_SECONDS = 50, 5


def signal_nodes(nodes: list[tuple[str, int]], signal_number: int) -> None:
    for node in nodes:
        cluster.nodes[node].send_signal(signal_number)


async def measure_commit(client: AsyncClient) -> float:
    start_time = time.monotonic()
    if not (await client.commit(b"order")).slot:
        fail_setup("an order was not acknowledged within 60 s")
    return round(time.monotonic() - start_time, 1)


async def commit_burst(clients: list[AsyncClient]) -> None:
    await asyncio.gather(*(client.commit_all([b"x" * 8000] * 80) for client in clients))


async def run_slow_period(clients: list[AsyncClient]) -> None:
    if "--pauses" in sys.argv:
        burst = asyncio.ensure_future(commit_burst(clients))
        for _ in range(8):
            signal_nodes(cluster.memory_nodes, signal.SIGSTOP)
            await asyncio.sleep(1.5)
            signal_nodes(cluster.memory_nodes, signal.SIGCONT)
            await asyncio.sleep(0.01)
        await burst
        return
    for index in range(5):
        command = f"tc qdisc add dev port{index} root tbf rate 20mbit burst 64k latency 50ms"
        run_command(*command.split())
    await commit_burst(clients)
    for index in range(5):
        run_command(*f"tc qdisc del dev port{index} root".split())


async def run_clients() -> list[float]:
    clients = [AsyncClient(cluster.dir, index) for index in range(CLIENT_COUNT)]
    await asyncio.gather(*map(measure_commit, clients))
    start_time = time.monotonic()
    if not IS_CONTROL:
        await run_slow_period(clients)
    print(f"the burst took {time.monotonic() - start_time:.1f} s")
    await asyncio.sleep(12)
    leader = cluster.status()["leader"]
    faulty = [("replica", leader), ("replica", (leader + 2) % 5)]
    if "--hang" in sys.argv:
        signal_nodes(faulty, signal.SIGSTOP)
    else:
        cluster.cut_links([(replica, node) for replica in faulty for node in cluster.memory_nodes])
    await asyncio.sleep(3)
    return await asyncio.gather(*map(measure_commit, clients))


with SizedCluster(clients=CLIENT_COUNT) as cluster:
    cluster.create_network()
    cluster.start_all()
    waits = sorted(asyncio.run(run_clients()))
    finish(
        waits[-1] < MAX_WAIT_SECONDS,
        f"expected each order within {MAX_WAIT_SECONDS} s; got {waits[-8:]} as the longest waits",
    )
