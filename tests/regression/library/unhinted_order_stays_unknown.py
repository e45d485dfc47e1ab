"""CL8: a superseded client gets a final outcome for an order that never entered the log.

A blocking client sends an order to stopped replicas, which are then killed and restarted. Before it
polls again, `fenceline submit` runs twice with its identifier, and retention removes those entries.
With --control, `fenceline submit` runs once.
"""
import contextlib
import signal
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from paused_client import pause_background_thread
from verdict import IS_CONTROL, expect_failure, finish

expect_failure(is_timing_dependent=True)

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}

with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    outcomes: list[OrderOutcome] = []
    old_client = Client(cluster.dir, 0, timeout=300, on_outcome=outcomes.append)
    old_client.wait_until_ready()
    for replica_id in range(5):
        cluster.nodes["replica", replica_id].send_signal(signal.SIGSTOP)
    time.sleep(1)
    with pause_background_thread(old_client):
        old_client.submit(b"BUY 1 100")
        for replica_id in range(5):
            cluster.kill("replica", replica_id)
        cluster.start_all()
        for client_id in [0, 1] if IS_CONTROL else [0, 0, 1]:
            run_checked(cluster, "submit", "--client", client_id, input="BUY 2 100\n")
        run_checked(cluster, "admin", "set-retention", "--max-age", 3, "--force")
        time.sleep(14)
    with contextlib.suppress(FencelineError):
        old_client.flush(60)
    statuses = [outcome.status for outcome in outcomes]
    finish(statuses == [OrderStatus.REFUSED], f"expected REFUSED; got {statuses}")
