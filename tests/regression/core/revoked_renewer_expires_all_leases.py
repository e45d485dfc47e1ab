"""Revoking the client that renews a poller's lease expires every other leased session of that
poller.

One process holds the leased clients 0 to 5 on one event loop; client 0 opens first and is the
renewer. The operator revokes client 0 while the process cannot exchange messages for FAULT_SECONDS,
which is far below the lease duration of 11 s. The clients 1 to 5 must stay open (LM2, CL17).

--fault pause stops the client process with SIGSTOP (default). --fault replicas stops only replicas
0 and 1, the ingress and standby of client 0; the client process keeps polling. --fault none revokes
without a fault. --control applies the same fault, but revokes client 5, which does not renew.
"""
import argparse
import asyncio
import json
import signal
import sys
import time
from pathlib import Path

from cluster_harness import PIPE, Cluster, Process, read_line
from verdict import fail_setup, finish

CLIENT_COUNT, FAULT_SECONDS, OBSERVATION_SECONDS = 6, 3.0, 16


async def run_clients(cluster_directory: str | Path) -> None:
    from fenceline import AsyncClient, FencelineError

    clients = []
    for client_id in range(CLIENT_COUNT):
        clients.append(
            AsyncClient(cluster_directory, client_id, has_lease=True, should_share_links=True)
        )
        await clients[-1].wait_until_ready()
    print("ready", flush=True)

    async def submit_orders(client_id: int) -> None:
        try:
            while True:
                await clients[client_id].commit(b"order")
                await asyncio.sleep(0.2)
        except FencelineError as error:
            print(f"client {client_id}: {error}", file=sys.stderr, flush=True)

    await asyncio.gather(*map(submit_orders, range(CLIENT_COUNT)))
    await asyncio.sleep(3600)


parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--fault", choices=["pause", "replicas", "none"], default="pause")
parser.add_argument("--worker")
arguments = parser.parse_args()
if arguments.worker:
    asyncio.run(run_clients(arguments.worker))

with Cluster() as cluster:
    cluster.start_all()
    worker = cluster.popen([sys.executable, __file__, "--worker", cluster.dir], stdout=PIPE)
    if read_line(worker) != "ready":
        fail_setup("the leased clients did not open")
    time.sleep(3)
    revoked_id = CLIENT_COUNT - 1 if arguments.control else 0
    processes_by_fault: dict[str, list[Process]] = {
        "pause": [worker],
        "none": [],
        "replicas": [cluster.nodes["replica", 0], cluster.nodes["replica", 1]],
    }
    stopped_processes = processes_by_fault[arguments.fault]
    for process in stopped_processes:
        process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    code, _, errors = cluster.run("admin", "revoke-client", "--client", revoked_id)
    if code != 0:
        fail_setup(f"revoke-client exited with {code}: {errors}")
    time.sleep(FAULT_SECONDS)
    for process in stopped_processes:
        process.send_signal(signal.SIGCONT)
    print(
        f"revoked client {revoked_id}; fault '{arguments.fault}' lasted "
        f"{time.monotonic() - start_time:.1f} s"
    )
    time.sleep(OBSERVATION_SECONDS)
    if worker.poll() is not None:
        fail_setup(f"the client process exited with {worker.returncode}")
    code, output, errors = cluster.run("tail", "--json", "--events", "--no-follow")
    if code != 0:
        fail_setup(f"tail exited with {code}: {errors}")
    closes = {
        record["client"]: record["cause"]
        for record in map(json.loads, output.splitlines())
        if record.get("event") == "closed"
    }
    expected_closes = {revoked_id: "revoked"}
    finish(
        closes == expected_closes, f"expected the session closes {expected_closes}, got {closes}"
    )
