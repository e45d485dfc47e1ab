"""LM2: neither a tolerated liar nor an outage closes a live leased session.

The leader, the only liar, censors every fourth client while two other replicas are down for
14 s. Five leased clients poll throughout and reach every running node.
With --control, the leader stays honest; with --no-crashes, it lies and no replica is down.
"""
import sys
import time

from cluster_harness import BIN, NULL, PIPE, Cluster, run_checked, write_line
from fenceline import Client, FencelineError
from verdict import IS_CONTROL, fail_setup, finish

CRASHED_IDS = [] if "--no-crashes" in sys.argv else [3, 4]

with Cluster() as cluster:
    liar = cluster.nodes["replica", 0] = cluster.popen(
        [BIN / "fenceline-faulty", "--id", 0, "--cluster", cluster.dir],
        stdin=PIPE,
        stdout=NULL,
        stderr=NULL,
    )
    cluster.start_all()
    clients = [Client(cluster.dir, client_id, has_lease=True) for client_id in range(5)]
    for client in clients:
        client.commit(b"BUY 1 100")
    if not cluster.set_leader(0):
        fail_setup("replica 0 does not lead")
    for replica_id in CRASHED_IDS:
        cluster.kill("replica", replica_id)
    write_line(liar, "honest" if IS_CONTROL else "censor")
    errors: dict[int, str] = {}

    def poll_clients(seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for client_id, client in enumerate(clients):
                try:
                    client.poll(0.002)
                except FencelineError as error:
                    errors[client_id] = error.message

    poll_clients(14)
    print("committing:", cluster.status().get("committing"))
    for replica_id in CRASHED_IDS:
        cluster.start("replica", replica_id)
    poll_clients(4)
    events = run_checked(cluster, "tail", "--from", 1, "--no-follow", "--events", "--json")
    expiries = [line for line in events.splitlines() if "lease_expired" in line]
    print(*expiries, *errors.values(), sep="\n")
    finish(not expiries, f"expected 0 of 5 live leases to expire, got {len(expiries)}")
