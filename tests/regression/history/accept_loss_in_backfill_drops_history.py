"""BK4: `accept-loss` must change nothing if nothing is lost.

A planned promotion has succeeded, the site trades, and its mirror restarts during the backfill.
With --control the mirror runs again before `accept-loss`.
"""
from cluster_harness import SMALL, Cluster, get_memory_states
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 8000, size=8000)
    west.wait_for_mirrors("current")
    west.promote()
    mirrors = west.list_servers("mirror")
    west.kill_servers(mirrors)
    last_slot = commit_orders(cluster, 1)
    if "healthy" in get_memory_states(cluster):
        fail_setup("the backfill ended before the mirror stopped")
    if IS_CONTROL:
        west.start_servers(mirrors)
        wait_for_mirrored_slot(cluster, mirrors[0][1], 1)
    print(*cluster.run("admin", "accept-loss"))
    if not IS_CONTROL:
        west.start_servers(mirrors)
    west.wait_for_backfill()
    _, output, errors = cluster.run("export")
    order_count = len(output.splitlines())
    finish(
        order_count == last_slot,
        f"expected {last_slot} orders on the memory nodes; got {order_count} and {errors!r}",
    )
