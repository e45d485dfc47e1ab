"""CO1: a gateway whose index lags must accept a login with messages while the cluster trades.

The gateway loses its links to the memory nodes, from which the index reads, and keeps those to the
replicas. With --control it keeps all links.
"""
import time

from cluster_harness import Cluster, run_checked
from gateway_support import Gateway, write_logins
from link_proxy import create_proxied_directory
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    memory_ports = [cluster.base + 20 + node_id for node_id in range(5)]
    directory, proxies = create_proxied_directory(cluster, "gateway", memory_ports, 13000)
    gateway = Gateway(cluster, directory=directory)
    gateway.wait_until_healthy(60)
    for proxy in proxies:
        proxy.set_cut(not IS_CONTROL)
    time.sleep(6)
    run_checked(cluster, "submit", "--client", 1, input="BUY 1 100\n")
    member = gateway.log_in(1, login_timeout=30)
    finish(member.is_accepted, f"expected an accepted login, got {member.describe_state()}")
