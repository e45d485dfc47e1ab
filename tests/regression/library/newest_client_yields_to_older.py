"""CL8: the newest client of an identifier must keep the session, and the older ones must close.

While the replicas pause for 1.5 s, three clients of each of 30 identifiers start 0.2 s apart on one
host. That repeats up to 15 times. With --control each identifier has two clients.
"""
import asyncio
import signal

from cluster_harness import Cluster
from fenceline import AsyncClient, FencelineError
from verdict import IS_CONTROL, finish

IDENTIFIER_COUNT, ROUND_COUNT = 30, 15


async def commit_order(client: AsyncClient) -> str:
    try:
        outcome = await client.commit(b"BUY 1 100")
    except FencelineError as error:
        return str(error)
    return str(outcome.status.name)


async def run_clients(cluster: Cluster, client_id: int) -> list[str]:
    """Returns the result of each client's second order, oldest client first."""
    clients, tasks = [], []
    for _ in range(2 if IS_CONTROL else 3):
        clients.append(AsyncClient(cluster.dir, client_id))
        tasks.append(asyncio.create_task(commit_order(clients[-1])))
        await asyncio.sleep(0.2)
    await asyncio.gather(*tasks)
    await asyncio.sleep(1)
    results = [await commit_order(client) for client in clients]
    for client in clients:
        client.close()
    return results


async def find_failures(cluster: Cluster) -> list[list[str]]:
    for _ in range(ROUND_COUNT):
        for index in range(5):
            process = cluster.nodes["replica", index]
            process.send_signal(signal.SIGSTOP)
            asyncio.get_running_loop().call_later(1.5, process.send_signal, signal.SIGCONT)
        rows = await asyncio.gather(*(run_clients(cluster, n) for n in range(IDENTIFIER_COUNT)))
        if failures := [results for results in rows if results[-1] != "COMMITTED"]:
            return failures
    return []


with Cluster(clients=IDENTIFIER_COUNT) as cluster:
    cluster.start_all()
    failures = asyncio.run(find_failures(cluster))
    finish(
        not failures,
        f"expected each newest client to trade; got {len(failures)} closed ones: {failures[:1]}",
    )
