"""HM1, CM8: after `replace-replica` with two replicas down, a trading cluster reports an outage.

An honest client trades throughout. --control restarts the replica without a new key.
"""
import time

from cluster_harness import NODES, Cluster, run_checked
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    cluster.bench(40, 1000, 4)
    for replica_id in (3, 4):
        cluster.kill("replica", replica_id)
    time.sleep(1)
    if not IS_CONTROL:
        run_checked(cluster, "admin", "replace-replica", "--id", 1)
    cluster.kill("replica", 1)
    cluster.start("replica", 1)
    start_time, false_report_time = time.monotonic(), 0.0
    while time.monotonic() - start_time < 20:
        is_acknowledged = cluster.submit(client=10, timeout=1)[0] == 0
        healthy_count = sum(cluster.get(*node, "health")[0] == 200 for node in NODES)
        if is_acknowledged and healthy_count == 0 and not cluster.status()["committing"]:
            false_report_time = time.monotonic() - start_time
        time.sleep(0.5)
    finish(
        false_report_time < 3,
        "expected committing within 3 s while orders are acknowledged; got NOT COMMITTING and no "
        f"/health 200 until {false_report_time:.1f} s",
    )
