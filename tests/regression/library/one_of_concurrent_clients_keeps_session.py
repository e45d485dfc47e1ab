"""CL8: of the clients of one identifier that connect with orders, exactly one must keep the
session, and the log must hold exactly the orders that they report as committed.

While the replicas pause for 1.5 s, three clients of each of 30 identifiers start 0.2 s apart on one
host. That repeats up to 15 times. With --control each identifier has two clients.
"""
import asyncio
import signal

from cluster_harness import Cluster
from fenceline import AsyncClient, FencelineError, OrderStatus
from gateway_support import read_log_records
from verdict import IS_CONTROL, finish

IDENTIFIER_COUNT, ROUND_COUNT = 30, 15
committed_slots: list[int] = []


async def commit_order(client: AsyncClient) -> str:
    try:
        outcome = await client.commit(b"BUY 1 100")
    except FencelineError as error:
        return str(error)
    if outcome.status is OrderStatus.COMMITTED:
        committed_slots.append(outcome.slot)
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
        if failures := [results for results in rows if results.count("COMMITTED") != 1]:
            return failures
    return []


with Cluster(clients=IDENTIFIER_COUNT) as cluster:
    cluster.start_all()
    failures = asyncio.run(find_failures(cluster))
    slots = [record["slot"] for record in read_log_records(cluster) if "slot" in record]
    finish(
        not failures and slots == sorted(committed_slots),
        f"expected one trading client each and {len(committed_slots)} orders; "
        f"got {len(failures)} other results, such as {failures[:1]}, and {len(slots)} orders",
    )
