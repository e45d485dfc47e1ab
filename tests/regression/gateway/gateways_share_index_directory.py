"""GW1: two gateways with equal ports on different addresses must not share one index file."""

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    ports = ("--order-port", gateway.order_port, "--feed-port", gateway.feed_port)
    exit_code, _, errors = cluster.run("gateway", "--listen-host", "127.0.0.2", *ports, timeout=10)
    finish(
        exit_code == 1 and "--index-directory" in errors,
        f"expected the second gateway to refuse the index directory; got exit code {exit_code}: "
        f"{errors}",
    )
