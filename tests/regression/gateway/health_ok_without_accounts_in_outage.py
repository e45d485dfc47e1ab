"""/health of a gateway that serves only the feed must not be 200 while the whole cluster is down
(HM5).

`--control` adds one account to gateway.toml.
"""
import time

from cluster_harness import NODES, Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"} if IS_CONTROL else {}, feeds=[None])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    for node in NODES:
        cluster.kill(*node)
    time.sleep(6)
    login_state = gateway.log_in_to_feed().describe_state()
    health = gateway.get_health()
    finish(
        health[0] != 200,
        f"expected 503 with all 10 nodes dead for 11 s, got {health}; a feed login is "
        f"{login_state}",
    )
