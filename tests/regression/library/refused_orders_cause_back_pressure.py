"""CL3, CL5: a refused order has its final outcome, so it must not count as pending.

The replicas are paused. A client with max_pending_orders=300 commits one order at a time, each with
a timeout of 10 ms. The first orders fill its window and become unknown, and later ones are refused.
With --control it stops before the sum of both reaches the limit.
"""
import signal
from collections import Counter

from cluster_harness import Cluster
from fenceline import Client, FencelineError
from verdict import IS_CONTROL, finish

MAX_PENDING_ORDERS = 300

with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0, max_pending_orders=MAX_PENDING_ORDERS, timeout=5) as client:
        for replica_id in range(5):
            cluster.nodes["replica", replica_id].send_signal(signal.SIGSTOP)
        status_counts: Counter[str] = Counter()
        error_message = ""
        try:
            for _ in range(250 if IS_CONTROL else 400):
                status_counts[client.commit(b"x" * 4000, timeout=0.01).status.name] += 1
        except FencelineError as error:
            error_message = error.message
        finish(
            not error_message,
            f"expected no back-pressure below {MAX_PENDING_ORDERS} pending orders; got "
            f"{error_message!r} with {client.pending_count}, after {dict(status_counts)}",
        )
