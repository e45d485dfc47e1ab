"""Python's `flush`, `close_session` and `abort_session` must raise if an order stays unknown (PY2).

A client sends an order to stopped replicas, and the cluster is restored from a backup before the
client polls again. With --control there is no fault, and each call must return True.
"""
import signal

from cluster_harness import Cluster, run_checked
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from paused_client import pause_background_thread
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    outcomes: list[OrderOutcome] = []
    with Client(cluster.dir, 1, on_outcome=outcomes.append) as client:
        client.commit(b"BUY 1 100")
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        client.commit(b"BUY 2 100")
        for replica_id in range(0 if IS_CONTROL else 5):
            cluster.nodes["replica", replica_id].send_signal(signal.SIGSTOP)
        with pause_background_thread(client):
            client.submit(b"BUY 3 100")
            if not IS_CONTROL:
                for replica_id in range(5):
                    cluster.kill("replica", replica_id)
                cluster.start_all()
                restore_cluster(cluster, cluster.root / "backup")
        results: list[bool | str] = []
        for method_name in ("flush", "close_session", "abort_session"):
            try:
                results.append(getattr(client, method_name)())
            except FencelineError as error:
                results.append(error.code.name)
    if outcomes[-1].status is not (OrderStatus.COMMITTED if IS_CONTROL else OrderStatus.UNKNOWN):
        fail_setup(f"the last outcome is {outcomes[-1]}")
    expected_results = [IS_CONTROL or "HISTORY_CHANGED"] * 3
    finish(results == expected_results, f"expected {expected_results}; got {results}")
