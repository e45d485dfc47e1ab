"""CM5: tail must print the whole stream of a healthy cluster; --timeout is the "longest outage to
wait for".

Between two orders, LEASE_COUNT leased clients idle for IDLE_SECONDS. tail then runs with a
scaled-down timeout. With --control, the idle clients have no lease, so the history between the two
orders is short.
"""
import asyncio
import resource
import time

from cluster_harness import Cluster
from fenceline import AsyncClient
from verdict import IS_CONTROL, fail_setup, finish

LEASE_COUNT, IDLE_SECONDS, TAIL_TIMEOUT_SECONDS = 500, 80, 1
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


async def write_history(cluster: Cluster) -> None:
    clients = []
    for client_id in range(LEASE_COUNT):
        clients.append(AsyncClient(cluster.dir, client_id, has_lease=not IS_CONTROL))
        await clients[-1].wait_until_ready()
    await clients[0].commit(b"first")
    await asyncio.sleep(IDLE_SECONDS)
    await clients[0].commit(b"second")
    for client in clients:
        client.close()


with Cluster(clients=LEASE_COUNT) as cluster:
    cluster.start_all()
    asyncio.run(write_history(cluster))
    start_time = time.monotonic()
    exit_code, output, errors = cluster.run("tail", "--no-follow")
    print(f"with the default timeout, tail took {time.monotonic() - start_time:.1f} s")
    if exit_code != 0 or len(output.splitlines()) != 2 or not cluster.is_healthy():
        fail_setup(f"tail exited with {exit_code}: {output!r} {errors}")
    exit_code, output, errors = cluster.run(
        "tail", "--no-follow", "--timeout", TAIL_TIMEOUT_SECONDS
    )
    finish(
        exit_code == 0 and len(output.splitlines()) == 2,
        f"expected 2 slots and exit code 0; got {len(output.splitlines())} and exit code "
        f"{exit_code} {errors}",
    )
