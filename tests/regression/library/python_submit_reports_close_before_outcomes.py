"""CL1: each accepted order gets its final outcome before the client reports its close.

Inside `with`, a blocking client submits 100 orders under a limit of 50 orders/s, and does other
work for 2 s, during which the operator suspends it. Its next `submit` raises SUSPENDED, which ends
the block. With --control that call is `commit`.
"""
import time

from cluster_harness import Cluster, run_checked
from fenceline import Client, ErrorCode, FencelineError, OrderOutcome, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-limit", "--client", 1, "--orders-per-second", 50)
    outcomes: list[OrderOutcome] = []
    accepted_count = 0
    try:
        with Client(cluster.dir, 1, on_outcome=outcomes.append) as client:
            for index in range(100):
                accepted_count = client.submit(b"BUY %d" % index)
            time.sleep(1)
            run_checked(cluster, "admin", "suspend-client", "--client", 1)
            time.sleep(1)
            (client.commit if IS_CONTROL else client.submit)(b"SELL 1")
        fail_setup("the order after the suspension raised no error")
    except FencelineError as error:
        if error.code != ErrorCode.SUSPENDED:
            fail_setup(error.message)
    delivered_count = len(run_checked(cluster, "tail", "--no-follow").splitlines())
    committed_count = sum(outcome.status is OrderStatus.COMMITTED for outcome in outcomes)
    finish(
        len(outcomes) == accepted_count and committed_count == delivered_count,
        f"expected {accepted_count} outcomes before SUSPENDED, {delivered_count} of them COMMITTED;"
        f" got {len(outcomes)}, {committed_count} of them COMMITTED",
    )
