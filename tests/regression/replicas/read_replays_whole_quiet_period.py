"""One read waits in proportion to the time since the last order, because a replay seeks by slot
only.

No fault is injected. After one order, leased clients stay connected for QUIET_SECONDS and submit
nothing. Then the order's client resumes, stays idle until its opening has left the replicas'
caches, and reads its order history. The checkpoint interval of 1 MiB only shrinks those caches.
With --control, another client submits one order at the end of the quiet period.
"""
import resource
import time
from collections.abc import Iterable

from cluster_harness import SMALL, Cluster
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

LEASED_CLIENT_COUNT = 1500
QUIET_SECONDS = 90
EVICTION_SECONDS = 14
MAX_WAIT_SECONDS = 5


def poll_clients(clients: Iterable[Client], seconds: float) -> None:
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        for client in clients:
            client.poll()
        time.sleep(0.1)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(clients=LEASED_CLIENT_COUNT + 2, tuning=SMALL) as cluster:
    cluster.start_all()
    if cluster.submit(client=0)[0] != 0:
        fail_setup("the first order was not committed")
    leased_clients = []
    for client_id in range(2, LEASED_CLIENT_COUNT + 2):
        leased_clients.append(Client(cluster.dir, client_id=client_id, has_lease=True))
        if client_id % 100 == 0:
            poll_clients(leased_clients, 0.1)
    poll_clients(leased_clients, QUIET_SECONDS)
    if IS_CONTROL and cluster.submit(client=1)[0] != 0:
        fail_setup("the second order was not committed")

    reader = Client(cluster.dir, client_id=0, should_resume=True, timeout=25)
    reader.wait_until_ready()
    poll_clients([reader, *leased_clients], EVICTION_SECONDS)
    print(
        "entries:",
        sum(
            value
            for name, value in cluster.metrics("replica", 0).items()
            if name.startswith("ingress_entries_total")
        ),
    )
    start_time = time.monotonic()
    try:
        result: object = reader.read_order_history(1)
    except Exception as error:
        result = error
    wait_seconds = time.monotonic() - start_time
    print("read_order_history:", result)
    finish(
        wait_seconds <= MAX_WAIT_SECONDS,
        f"expected an answer within {MAX_WAIT_SECONDS} s; got a wait of {wait_seconds:.1f} s",
    )
