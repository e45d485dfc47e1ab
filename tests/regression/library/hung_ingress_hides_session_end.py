"""CL8: an idle, polling client learns that its session was superseded or revoked, also while its
ingress hangs.

Ten clients commit one order each. One follower is stopped with SIGSTOP. Clients 0 to 4 are then
superseded, and 5 to 9 revoked. With --control the follower is killed instead. --lease gives the
clients a lease.
"""
import asyncio
import signal
import sys

from cluster_harness import LIGHT, Cluster
from fenceline import AsyncClient, FencelineError
from verdict import IS_CONTROL, fail_setup, finish

WAIT_SECONDS = 60 if "--long" in sys.argv else 20


async def find_open_clients(cluster: Cluster) -> list[int]:
    clients = [
        AsyncClient(cluster.dir, client_id, has_lease="--lease" in sys.argv)
        for client_id in range(10)
    ]
    await asyncio.gather(*(client.commit(b"BUY 1 100") for client in clients))
    await asyncio.sleep(2)
    follower_id = [replica["state"] for replica in cluster.status()["replicas"]].index("follower")
    cluster.nodes["replica", follower_id].send_signal(
        signal.SIGKILL if IS_CONTROL else signal.SIGSTOP
    )
    for client_id in range(10):
        command = ["submit"] if client_id < 5 else ["admin", "revoke-client"]
        result = await asyncio.to_thread(
            cluster.run, *command, "--client", client_id, input="BUY 2 100\n"
        )
        if result[0] != 0:
            fail_setup(f"{command} failed: {result}")
    await asyncio.sleep(WAIT_SECONDS)
    open_client_ids = []
    for client_id, client in enumerate(clients):
        try:
            await client.submit(b"BUY 3 100")
            open_client_ids.append(client_id)
        except FencelineError:
            pass
    return open_client_ids


# The setting gives the placement of any cluster whose commits take over 2 ms: clients spread over
# the replicas.
with Cluster(tuning={**LIGHT, "leader_ingress_commit_time_us": 0}) as cluster:
    cluster.start_all()
    client_ids = asyncio.run(find_open_clients(cluster))
    finish(
        not client_ids,
        f"expected 10 closed clients after {WAIT_SECONDS} s; got clients {client_ids} that still "
        "accept orders",
    )
