"""HM5: /health must not be 200 unless a quorum of replicas answers within 3 s.

The gateway has only a feed login, and all replicas are killed. With --control it also has an
account.
"""
from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"} if IS_CONTROL else {}, feeds=[None])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    for index in range(5):
        cluster.kill("replica", index)
    wait_until(lambda: gateway.get_health()[0] == 503, 15)
    health = gateway.get_health()
    finish(health[0] == 503, f"expected 503 within 15 s of the loss of all replicas; got {health}")
