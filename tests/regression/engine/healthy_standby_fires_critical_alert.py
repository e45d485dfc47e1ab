"""MO: a healthy cluster with a healthy standby fires FencelineNoFailureTolerance (critical).

The standby's servers are scraped under the jobs that docs/guides/standby.md names. With --control
the standby's replicas are not scraped.
"""
import time

from cluster_harness import Cluster
from prometheus_support import (
    list_active_site_jobs,
    list_alerts,
    list_standby_jobs,
    start_prometheus,
)
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, finish

IGNORED_ALERTS = ("FencelineDiskFilling",)

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west")
    west.start_all()
    jobs = {**list_active_site_jobs(cluster), **list_standby_jobs(west)}
    if IS_CONTROL:
        del jobs["fenceline-standby-replica"]
    start_prometheus(cluster, jobs)
    time.sleep(25)
    status = cluster.status()
    if not (cluster.is_healthy() and status["standby"]["ready"] and cluster.submit()[0] == 0):
        fail_setup(f"the cluster or its standby is not healthy: {status}")
    firing = [name for name in list_alerts() if not name.startswith(IGNORED_ALERTS)]
    print(
        "pending:",
        [name for name in list_alerts(("pending",)) if not name.startswith(IGNORED_ALERTS)],
    )
    finish(
        not firing,
        f"expected no alert with tolerable_failures={status['tolerable_failures']} and a ready "
        f"standby; got {firing}",
    )
