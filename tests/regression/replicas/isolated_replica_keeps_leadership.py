"""With max_byzantine_replicas = 0, one follower that loses its front network stops all trading for
good.

Replica 4 is cut off from the clients and the other replicas, and still reaches the memory nodes.
Its incoming links close before its outgoing ones. The other 4 replicas, all memory nodes and the
clients remain fully connected. --control leaves the links intact.
"""
import re
import time

from cluster_harness import NODES, SMALL, Cluster
from link_proxy import LinkProxy, create_proxied_directory
from verdict import IS_CONTROL, fail_setup, finish

TIMEOUT_SECONDS = 30
MAX_WAIT_SECONDS = 5

with Cluster("--max-byzantine-replicas", "0", tuning=SMALL) as cluster:
    base = cluster.base
    directory, outgoing_proxies = create_proxied_directory(
        cluster, "replica-4", range(base, base + 4), base + 60
    )
    text = (directory / "cluster.toml").read_text()
    incoming_proxies = []
    for public_port, private_port in ((base + 4, base + 70), (base + 14, base + 71)):
        text = re.sub(rf"port = {public_port}$", f"port = {private_port}", text, flags=re.M)
        incoming_proxies.append(LinkProxy(public_port, private_port))
    (directory / "cluster.toml").write_text(text)
    for node in NODES:
        cluster.start(*node, dir=directory if node == ("replica", 4) else None)
    time.sleep(2)
    if cluster.submit()[0] != 0 or not cluster.set_leader(0):
        fail_setup(f"replica 0 does not lead: {cluster.states()}")

    for proxies in (incoming_proxies, outgoing_proxies):
        for proxy in proxies:
            proxy.set_cut(not IS_CONTROL)
        time.sleep(0.2)
    start_time = time.monotonic()
    exit_code, _, error = cluster.submit(client=1, timeout=TIMEOUT_SECONDS)
    wait_seconds = time.monotonic() - start_time
    print("submit:", exit_code, error)
    for replica in range(5):
        metrics = cluster.metrics("replica", replica)
        print(
            "replica",
            replica,
            {key: metrics.get(key) for key in ("term", "is_leader", "last_slot")},
            "health",
            cluster.get("replica", replica, "health")[0],
        )
    finish(
        exit_code == 0 and wait_seconds <= MAX_WAIT_SECONDS,
        f"expected an acknowledgment within {MAX_WAIT_SECONDS} s; got "
        f"{'one' if exit_code == 0 else 'none'} after {wait_seconds:.1f} s",
    )
