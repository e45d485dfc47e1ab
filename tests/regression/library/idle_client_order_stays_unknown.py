"""CL8, PY2: a superseded client gets a final outcome for each order, also if its previous order is
beyond retention.

A connected, polling client idles until retention removes its acknowledged order. A new process
takes the identifier, and the old one submits before its next poll. With --control, no retention
rule is set.
"""
import time

from cluster_harness import LIGHT, Cluster
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}

with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    outcomes: list[OrderOutcome] = []
    with Client(cluster.dir, 0, on_outcome=outcomes.append, timeout=20) as old_client:
        old_client.commit(b"BUY 1 100")
        if cluster.submit(count=5, client=1)[0] != 0:
            fail_setup("submit failed")
        if (
            not IS_CONTROL
            and (result := cluster.run("admin", "set-retention", "--max-age", 3, "--force"))[0] != 0
        ):
            fail_setup(f"set-retention failed: {result}")
        end_time = time.monotonic() + 12
        while time.monotonic() < end_time:
            old_client.poll(0.1)
        with Client(cluster.dir, 0):
            pass
        try:
            old_client.submit(b"BUY 2 100")
        except FencelineError as error:
            finish(True, f"expected a refusal; got {error.code.name}: {error}")
        is_flushed = old_client.flush(20)
    finish(
        outcomes[-1].status is OrderStatus.REFUSED,
        f"expected REFUSED; got {outcomes[-1].status.name} ({outcomes[-1].reason}), and flush "
        f"returned {is_flushed}",
    )
