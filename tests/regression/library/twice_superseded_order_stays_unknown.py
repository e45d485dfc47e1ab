"""CL8: a superseded client gets a final outcome for an order that it submits after its session has
ended.

An unleased blocking client idles between two calls. Meanwhile `fenceline submit` runs twice with
its identifier, and retention removes those entries. With --control, `fenceline submit` runs once.
"""
import time

from cluster_harness import LIGHT, Cluster
from fenceline import Client, FencelineError, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}

with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0, timeout=20) as old_client:
        old_client.commit(b"BUY 1 100")
        for client_id in [0, 1] if IS_CONTROL else [0, 0, 1]:
            if cluster.submit(client=client_id)[0] != 0:
                fail_setup("submit failed")
        if (result := cluster.run("admin", "set-retention", "--max-age", 3, "--force"))[0] != 0:
            fail_setup(f"set-retention failed: {result}")
        time.sleep(14)
        try:
            outcome = old_client.commit(b"BUY 2 100")
        except FencelineError as error:
            finish(True, f"expected a refusal; got {error.code.name}: {error}")
    finish(
        outcome.status is OrderStatus.REFUSED,
        f"expected REFUSED; got {outcome.status.name} ({outcome.reason})",
    )
