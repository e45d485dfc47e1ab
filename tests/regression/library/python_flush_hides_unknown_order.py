"""Python's `flush` must return True only if every order is committed or refused (PY2).

A blocking client is between two calls for 4 s while the operator revokes its key. It then submits
an order and flushes. With `--control`, the key is not revoked.
"""
import time

from cluster_harness import Cluster
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from gateway_support import run_admin
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    outcomes: list[OrderOutcome] = []
    with Client(cluster.dir, 1, on_outcome=outcomes.append, timeout=20) as client:
        client.commit(b"BUY 1 100")
        if not IS_CONTROL:
            run_admin(cluster, "revoke-client", "--client", 1)
        time.sleep(4)
        try:
            client.submit(b"BUY 2 100")
            is_flushed = client.flush(10)
        except FencelineError as error:
            finish(error.code.name == "UNAUTHORIZED", f"expected UNAUTHORIZED, got {error!r}")
        finish(
            not is_flushed or outcomes[-1].status is not OrderStatus.UNKNOWN,
            f"expected flush to return True only after a final outcome, got {is_flushed} after "
            f"{outcomes[-1].status.name}; close_session returned {client.close_session()}",
        )
