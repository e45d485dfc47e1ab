"""With max_byzantine_replicas = 0, the wrong clock of a long-stopped replica later sets the log's
time.

Replica 4 runs for 3 s with a clock that is one day ahead. The majority outvotes it, and it is
stopped. Later three more replicas crash, and replica 0, whose clock is right, trades alone. With
--control, replica 4's clock is right too.
"""
import time

from cluster_harness import NODES, SMALL, Cluster, get_program_path
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 86400
MAX_LEAD_SECONDS = 2.5


def measure_lead(cluster: Cluster) -> float:
    """Returns the seconds by which a new order's timestamp is ahead of the wall clock."""
    with Client(cluster.dir, client_id=0, timeout=20) as client:
        return client.read_slot(client.commit(b"order").slot).timestamp_ns / 1e9 - time.time()


with Cluster("--max-byzantine-replicas", "0", tuning=SMALL) as cluster:
    for node in NODES[:-1]:
        cluster.start(*node)
    time.sleep(3)
    cluster.start(
        "replica",
        4,
        env={
            "LD_PRELOAD": get_program_path("clock_offset_shim"),
            "CLOCK_OFFSET_SECONDS": str(CLOCK_OFFSET_SECONDS),
        },
    )
    time.sleep(3)
    cluster.kill("replica", 4)
    time.sleep(6)
    if (lead := measure_lead(cluster)) > MAX_LEAD_SECONDS:
        fail_setup(f"the majority did not outvote replica 4: the time is {lead:.1f} s ahead")
    for replica in (1, 2, 3):
        cluster.kill("replica", replica)
    time.sleep(8)
    lead = measure_lead(cluster)
    finish(
        lead <= MAX_LEAD_SECONDS,
        f"expected a timestamp at most {MAX_LEAD_SECONDS} s ahead; got {lead:.1f} s",
    )
