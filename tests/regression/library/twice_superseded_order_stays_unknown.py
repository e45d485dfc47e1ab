"""CL8: a superseded client gets a final outcome for an order that it submits after its session has
ended.

An unleased blocking client idles between two calls. Meanwhile `fenceline submit` runs twice with
its identifier, and retention removes those entries. With --control, `fenceline submit` runs once.
"""
import time

from cluster_harness import LIGHT, Cluster, CrashOnlyCluster
from fenceline import Client, FencelineError, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 8192, "segment_bytes": 4 << 20}


def submit_after_supersession(cluster_type: type[Cluster]) -> OrderStatus:
    with cluster_type(tuning=TUNING) as cluster:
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
                print(f"refused with {error.code.name}: {error}")
                return OrderStatus.REFUSED
        print(outcome)
        return outcome.status


# Only in a CrashOnlyCluster does the idle client send the order.
statuses = [submit_after_supersession(Cluster), submit_after_supersession(CrashOnlyCluster)]
finish(statuses == [OrderStatus.REFUSED] * 2, f"expected REFUSED twice; got {statuses}")
