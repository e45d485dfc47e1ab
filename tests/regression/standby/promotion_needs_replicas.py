"""A planned promotion is refused while two of the standby's three replicas are down.

The old site keeps trading, and the command succeeds once one of them runs again.
"""
from cluster_harness import Cluster, wait_until
from restore_helpers import commit_orders, require_refusal
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    if not IS_CONTROL:
        west.kill_servers([("replica", 0), ("replica", 1)])
        result = cluster.run(*west.get_promote_arguments(), timeout=90)
        for text in ("nothing was changed", "replica-0: no answer", "replica-1: no answer"):
            require_refusal(result, text)
        west.start_servers([("replica", 0)])
        if not wait_until(lambda: cluster.status()["standby"]["ready"], 60):
            fail_setup(f"the standby is not ready: {cluster.status()}")
    last_slot = commit_orders(cluster, 1)
    west.promote()
    next_slot = commit_orders(cluster, 1)
    finish(next_slot == last_slot + 1, f"expected slot {last_slot + 1}; got {next_slot}")
