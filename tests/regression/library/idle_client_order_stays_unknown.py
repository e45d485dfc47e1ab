"""CL8, PY2: a superseded client gets a final outcome for each order, also if its previous order is
beyond retention.

A connected, polling client idles until retention removes its acknowledged order. A new process
takes the identifier, and the old one submits before its next poll. With --control, no retention
rule is set.
"""
import time

from cluster_harness import LIGHT, Cluster, CrashOnlyCluster
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}


def submit_after_supersession(cluster_type: type[Cluster]) -> OrderStatus:
    with cluster_type(tuning=TUNING) as cluster:
        cluster.start_all()
        outcomes: list[OrderOutcome] = []
        with Client(cluster.dir, 0, on_outcome=outcomes.append, timeout=20) as old_client:
            old_client.commit(b"BUY 1 100")
            if cluster.submit(count=5, client=1)[0] != 0:
                fail_setup("submit failed")
            if (
                not IS_CONTROL
                and (result := cluster.run("admin", "set-retention", "--max-age", 3, "--force"))[0]
                != 0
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
                print(f"refused with {error.code.name}: {error}")
                return OrderStatus.REFUSED
            is_flushed = old_client.flush(20)
        print(f"{outcomes[-1]}; flush returned {is_flushed}")
        return outcomes[-1].status


# Only in a CrashOnlyCluster does the idle client send the order.
statuses = [submit_after_supersession(Cluster), submit_after_supersession(CrashOnlyCluster)]
finish(statuses == [OrderStatus.REFUSED] * 2, f"expected REFUSED twice; got {statuses}")
