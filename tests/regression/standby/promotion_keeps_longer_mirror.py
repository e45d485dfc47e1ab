"""An unplanned promotion keeps the orders that only an ordinary mirror or its archive holds.

The standby's mirror misses 100 acknowledged orders, and then all voting nodes are lost.
With --control it misses none.
"""
from cluster_harness import NODES, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders, require_prefix, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish


def count_kept_orders(cluster: Cluster, is_archive_only: bool) -> int:
    cluster.start_all()
    site = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    archive = cluster.root / "archive"
    archive_options = ("--archive", archive) if is_archive_only else ()
    run_checked(cluster, "admin", "add-mirror", "--id", 5, "--host", "127.0.0.50", *archive_options)
    cluster.start("mirror", 5)
    site.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100))
    stopped_mirrors = [] if IS_CONTROL else site.list_servers("mirror")
    site.kill_servers(stopped_mirrors)
    last_slot = commit_orders(cluster, 100)
    for mirror_id in (0, 5) if IS_CONTROL else (5,):
        wait_for_mirrored_slot(cluster, mirror_id, last_slot)
    orders = read_orders(cluster)
    if is_archive_only:
        if not wait_until(
            lambda: "through slot 200," in cluster.run("verify", "--archive", archive)[1], 60
        ):
            fail_setup("mirror-5 did not archive slot 200")
        cluster.kill("mirror", 5)
    for node in NODES:
        cluster.kill(*node)
    site.start_servers(stopped_mirrors)
    site.wait_for_mirrors("disconnected")

    site.promote("--old-site-is-stopped", *(("--skip-mirror", 5) if is_archive_only else ()))
    kept_orders = read_orders(cluster)
    require_prefix(orders, kept_orders)
    site.wait_for_backfill()
    run_checked(cluster, "verify")
    return len(kept_orders)


kept_counts = []
for is_archive_only in (False, True):
    with Cluster() as cluster:
        kept_counts.append(count_kept_orders(cluster, is_archive_only))
finish(
    kept_counts == [200, 200],
    f"expected 200 orders from mirror-5, and 200 from its archive; got {kept_counts}",
)
