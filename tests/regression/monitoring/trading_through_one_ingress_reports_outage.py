"""MO1: `status` and the memory nodes must not report an outage while a client trades.

Replicas 1 to 4 reach only replica 0, which leads. With --control no link is cut.
"""
import itertools

from cluster_harness import Cluster, wait_until
from operator_support import drop_packets, start_nodes_in_groups
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    if not cluster.set_leader(0):
        fail_setup("replica-0 does not lead")
    if not IS_CONTROL:
        followers = [("replica", index) for index in range(1, 5)]
        drop_packets(cluster, itertools.product(followers, followers))
        if not wait_until(lambda: not cluster.status()["committing"], 30):
            fail_setup("the idle replicas do not notice the partition")
    cluster.bench(seconds=120, rate=100, clients=1)

    def is_reported_committing() -> bool:
        gauges = [cluster.metrics("memory", index).get("committing") for index in range(5)]
        return bool(cluster.status()["committing"]) and 1 in gauges

    has_reported = wait_until(is_reported_committing, 30)
    text = cluster.run("status")[1]
    if cluster.submit(client=2, timeout=30)[0] != 0:
        fail_setup("no order is acknowledged")
    finish(
        has_reported and (IS_CONTROL or "no link to replica-" in text),
        f"expected `committing` while a client trades, and any missing links; got:\n{text}",
    )
