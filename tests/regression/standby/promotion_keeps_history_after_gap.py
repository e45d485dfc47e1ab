"""An unplanned promotion keeps what a mirror holds after a gap, and reports the gap.

The standby's mirror is down while retention removes the batches that it lacks from mirror-5.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from promotion_support import get_mirror_status, read_slots, wait_for_mirror_state
from restore_helpers import commit_orders, parse_loss_report, parse_numbers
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
    mirror_options = ("--id", 5, "--host", "127.0.0.50", "--max-bytes", "16MiB", "--force")
    run_checked(cluster, "admin", "add-mirror", *mirror_options)
    cluster.start("mirror", 5)
    site.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100))
    site.kill_servers(site.list_servers("mirror"))
    if not wait_until(commit_until_gap, 120):
        fail_setup("mirror-5 still holds slot 101")
    last_slot = commit_orders(cluster, 1)
    wait_for_mirrored_slot(cluster, 5, last_slot)
    for node in NODES:
        cluster.kill(*node)
    site.start_servers(site.list_servers("mirror"))
    site.wait_for_mirrors("disconnected")
    # Without a source it gets no checkpoint, so its limit removes nothing more.
    wait_for_mirror_state(cluster, 5, "disconnected")
    first_held_slot = get_mirror_status(cluster, 5)["first_slot"]

    report = site.promote("--old-site-is-stopped")
    first_lost_slot, last_lost_slot = parse_numbers(r"lacks slots (\d+) to (\d+)", report)
    site.wait_for_backfill()
    cluster.kill("mirror", 5)
    slots = read_slots(cluster, 1, "--to", 100)[0] + read_slots(cluster, first_held_slot)[0]
    finish(
        parse_loss_report(report)[1] == last_slot
        and (first_lost_slot, last_lost_slot) == (101, first_held_slot - 1)
        and slots == [*range(1, 101), *range(first_held_slot, last_slot + 1)],
        f"expected slots 1 to 100 and {first_held_slot} to {last_slot}; got {len(slots)} and "
        f"{report!r}",
    )
