"""CO1, RD3: with two replicas down, read_order_history gets an answer.

Retention removes all orders of an idle log, and the later opening of a session, which the replicas
still cache. Replica 2 restarts, and replicas 3 and 4 crash. With --control, none restarts.
"""
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import Client, ErrorCode, FencelineError
from idle_retention import wait_for_removal
from verdict import IS_CONTROL, finish

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 0, input="BUY 1 100\n")
    client = Client(cluster.dir, 0, should_resume=True, timeout=20)
    client.wait_until_ready()
    wait_for_removal(cluster)
    if not IS_CONTROL:
        cluster.kill("replica", 2)
        cluster.start_all()
    for replica_id in (3, 4):
        cluster.kill("replica", replica_id)
    start_time = time.monotonic()
    result: object
    try:
        result = client.read_order_history(1)
    except FencelineError as error:
        result = error.code
    finish(
        result == ErrorCode.OUT_OF_RETENTION,
        f"expected OUT_OF_RETENTION, got {result!r} after {time.monotonic() - start_time:.1f} s",
    )
