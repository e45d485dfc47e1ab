"""W2, LI2: an order that was submitted during a suspension never commits after the resumption.

The leader's wall clock is 1 s behind. In each round a suspended client starts without a route to
the replicas and submits an order; 0.1 s later the operator resumes it, and the route returns. With
--control all clocks are correct.
"""
import time

from clock_environment import make_clock_environment
from cluster_harness import STABLE, Cluster, run_checked
from fenceline import Client
from link_proxy import create_proxied_directory, list_client_ports
from verdict import IS_CONTROL, fail_setup, finish

ROUND_COUNT = 10

with Cluster(tuning=STABLE) as cluster:
    cluster.start("replica", 0, env={} if IS_CONTROL else make_clock_environment(-1))
    cluster.start_all()
    if not cluster.set_leader(0):
        fail_setup("replica 0 is not the leader")
    directory, proxies = create_proxied_directory(
        cluster, "member", list_client_ports(cluster), 15000
    )
    for round_index in range(ROUND_COUNT):
        run_checked(cluster, "admin", "suspend-client", "--client", 1)
        for proxy in proxies:
            proxy.set_cut(True)
        client = Client(directory, 1)
        client.submit(b"order of round %d" % round_index)
        time.sleep(0.1)
        run_checked(cluster, "admin", "resume-client", "--client", 1)
        for proxy in proxies:
            proxy.set_cut(False)
        if not client.flush(timeout=10):
            fail_setup("the order got no final outcome in 10 s")
        client.close()
    delivered_count = len(run_checked(cluster, "tail", "--no-follow").splitlines())
    finish(
        delivered_count == 0,
        f"expected 0 of {ROUND_COUNT} orders from before the resumption in the log; "
        f"got {delivered_count}",
    )
