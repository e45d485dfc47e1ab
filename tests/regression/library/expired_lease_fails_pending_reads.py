"""A pending read fails as soon as its client learns that its lease has expired, and names that.

The client is not polled for 17 s, and then submits an order and reads its history. That read waits
for the order, which only the end of the session resolves. Without the order, the replicas could
answer the read before the client has confirmed the expiry. With --control the client has no lease.
"""
import time

from cluster_harness import Cluster
from fenceline import Client, ErrorCode, FencelineError
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    client = Client(cluster.dir, 0, has_lease=not IS_CONTROL)
    for _ in range(200):
        client.commit(b"BUY 1 100")
    time.sleep(17)
    client.submit(b"BUY 1 100")
    try:
        client.read_order_history(1)
    except FencelineError as error:
        finish(
            not IS_CONTROL and error.code == ErrorCode.TIMEOUT and "lease" in error.message,
            f"expected TIMEOUT for an expired lease; got {error.code.name}: {error.message}",
        )
    finish(IS_CONTROL, "expected the history only without a lease; got the history")
