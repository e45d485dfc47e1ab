"""An unplanned promotion gives up what a mirror holds after a gap only with --ignore-mirrors.

The standby's mirror is down while retention removes the batches that it lacks from mirror-5.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, require_refusal
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import fail_setup, finish

# With the 16 MiB that the mirror retains, these orders exceed its cache of 32 MiB.
MIN_REMOVED_SLOT = 4000


def commit_until_gap() -> bool:
    wait_for_mirrored_slot(cluster, 5, commit_orders(cluster, 1000, 8000))
    mirrors = cluster.status()["mirrors"]
    return any(mirror.get("first_slot", 0) > MIN_REMOVED_SLOT for mirror in mirrors)


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    site = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    mirror_options = ("--id", 5, "--host", "127.0.0.50", "--max-bytes", "16MiB")
    run_checked(cluster, "admin", "add-mirror", *mirror_options)
    cluster.start("mirror", 5)
    site.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100))
    site.kill_servers(site.list_servers("mirror"))
    if not wait_until(commit_until_gap, 120):
        fail_setup("mirror-5 still holds slot 101")
    for node in NODES:
        cluster.kill(*node)
    site.start_servers(site.list_servers("mirror"))
    site.wait_for_mirrors("disconnected")

    result = cluster.run(*site.get_promote_arguments("--old-site-is-stopped"), timeout=90)
    require_refusal(result, "mirror-5 has later history")
    report = site.promote("--old-site-is-stopped", "--ignore-mirrors")
    finish("keeps the first" in report, f"expected the report of a loss; got {report!r}")
