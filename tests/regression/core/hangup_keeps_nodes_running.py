"""SIGHUP, as from a log rotation or a closed terminal, must not stop a node.

--control sends no signal.
"""
import signal

from cluster_harness import Cluster, wait_until
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    signalled_nodes = [] if IS_CONTROL else list(cluster.nodes)
    for node in signalled_nodes:
        cluster.nodes[node].send_signal(signal.SIGHUP)
    has_logged = wait_until(
        lambda: all("SIGHUP has no effect" in cluster.log(*node) for node in signalled_nodes), 5
    )
    running_count = sum(process.poll() is None for process in cluster.nodes.values())
    finish(
        has_logged and running_count == 10 and cluster.submit()[0] == 0,
        f"expected 10 running nodes that log the signal and commit; got {running_count}",
    )
