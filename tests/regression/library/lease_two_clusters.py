"""LM2: leased clients of two healthy clusters on one poller must both keep their sessions.

The AsyncClients of one event loop that set should_share_links use one Poller.
With --control, each client has its own Poller.
"""
import asyncio
import json
import time

from cluster_harness import Cluster
from fenceline import AsyncClient, ErrorCode, FencelineError, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

TRADING_SECONDS = 20


async def run_clients(clusters: list[Cluster]) -> dict[int, str]:
    """Commits 5 orders per second to each cluster. Returns the failures by cluster index."""
    clients = []
    failures: dict[int, str] = {}
    for cluster in clusters:
        try:
            clients.append(
                AsyncClient(
                    cluster.dir, 0, has_lease=True, should_share_links=not IS_CONTROL, timeout=20
                )
            )
        except FencelineError as error:
            if clients and error.code is ErrorCode.INVALID_ARGUMENT:
                finish(
                    True, f"expected open sessions or a refusal at connect; got a refusal: {error}"
                )
            raise
        await clients[-1].wait_until_ready()
    start_time = time.monotonic()
    while time.monotonic() - start_time < TRADING_SECONDS and not failures:
        for index, client in enumerate(clients):
            try:
                outcome = await client.commit(b"BUY 1 100")
                if outcome.status is not OrderStatus.COMMITTED:
                    seconds = time.monotonic() - start_time
                    failures[index] = f"{outcome} after {seconds:.1f} s"
            except FencelineError as error:
                failures[
                    index
                ] = f"{error.code.name} after {time.monotonic() - start_time:.1f} s: {error}"
        await asyncio.sleep(0.2)
    for client in clients:
        client.close()
    return failures


def read_close_causes(cluster: Cluster) -> list[str]:
    exit_code, output, errors = cluster.run("tail", "--no-follow", "--json", "--events")
    if exit_code != 0:
        fail_setup(f"tail exited with {exit_code}: {errors}")
    return [
        record["cause"]
        for record in map(json.loads, output.splitlines())
        if record.get("event") == "closed"
    ]


with Cluster() as first_cluster, Cluster() as second_cluster:
    clusters = [first_cluster, second_cluster]
    for cluster in clusters:
        cluster.start_all()
    failures = asyncio.run(run_clients(clusters))
    causes = [read_close_causes(cluster) for cluster in clusters]
    print("client failures:", failures)
    if failures and not any(causes):
        fail_setup("a client failed although no session closed")
    finish(
        not any("lease_expired" in cluster_causes for cluster_causes in causes),
        "expected no lease_expired close of a trading client in either cluster; got close causes "
        f"{causes}",
    )
