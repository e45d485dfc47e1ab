"""After an outage, a cluster without liars dates new orders at the start of that outage.

Three replicas are killed, and one of them is started again after OUTAGE_SECONDS. Every order is
submitted after its session was opened and acknowledged, so the outage is over. --control omits the
wait before the restart. With --crash-only the cluster has max_byzantine_replicas = 0 and loses all
five replicas.
"""
import sys
import time

from cluster_harness import NODES, SMALL, Cluster
from fenceline import Client, OrderStatus, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

OUTAGE_SECONDS = 0 if IS_CONTROL else 15
LIAR_COUNT, FIRST_KILLED_REPLICA = (0, 0) if "--crash-only" in sys.argv else (2, 2)
MAX_LAG_SECONDS = 5.5
OUTAGE_COUNT = 3


def submit_orders(cluster: Cluster, seconds: float) -> dict[int, float]:
    """Returns the wall time of submission by slot."""
    submit_times = {}
    with Client(cluster.dir, client_id=0, timeout=20) as client:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            submit_time = time.time()
            outcome = client.commit(b"order")
            if outcome.status is not OrderStatus.COMMITTED:
                fail_setup(f"an order was not committed: {outcome}")
            submit_times[outcome.slot] = submit_time
            time.sleep(0.005)
    return submit_times


with Cluster("--max-byzantine-replicas", str(LIAR_COUNT), tuning=SMALL) as cluster:
    for node in NODES:
        cluster.start(*node)
    submit_times = submit_orders(cluster, 3)
    for _ in range(OUTAGE_COUNT):
        for replica in range(FIRST_KILLED_REPLICA, 5):
            cluster.kill("replica", replica)
        time.sleep(OUTAGE_SECONDS)
        cluster.start("replica", FIRST_KILLED_REPLICA)
        submit_times |= submit_orders(cluster, 6)

    with Subscriber(cluster.dir, from_slot=1, should_follow=False, timeout=20) as subscriber:
        lags = [
            submit_times[order.slot] - order.timestamp_ns / 1e9
            for order in subscriber.iterate_orders()
        ]
    stale_count = sum(lag > MAX_LAG_SECONDS for lag in lags)
    finish(
        stale_count == 0,
        f"expected every timestamp at most {MAX_LAG_SECONDS} s before its order's submission; got "
        f"a maximum of {max(lags):.1f} s, and {stale_count} of {len(lags)} orders beyond the limit",
    )
