"""MO: with a scraped standby, two dead replicas must fire FencelineNoFailureTolerance.

The standby's servers are scraped under the jobs that docs/guides/standby.md names. With --control
the standby's replicas are not scraped.
"""
from cluster_harness import Cluster, wait_until
from prometheus_support import (
    list_active_site_jobs,
    list_alerts,
    list_standby_jobs,
    start_prometheus,
)
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, finish

ALERT = "FencelineNoFailureTolerance{replica}"

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west")
    west.start_all()
    jobs = {**list_active_site_jobs(cluster), **list_standby_jobs(west)}
    if IS_CONTROL:
        del jobs["fenceline-standby-replica"]
    start_prometheus(cluster, jobs)
    for index in (3, 4):
        cluster.kill("replica", index)
    has_fired = wait_until(lambda: ALERT in list_alerts(), 40)
    status = cluster.status()
    if not status["committing"] or status["tolerable_failures"]["replicas"] != 0:
        fail_setup(f"expected trading without a tolerable replica failure; got {status}")
    finish(
        has_fired,
        f"expected {ALERT} within 40 s of tolerable_failures={status['tolerable_failures']}; "
        f"got {list_alerts()}",
    )
