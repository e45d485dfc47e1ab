"""A consumer must get a slot that one mirror retains, although its first mirror has a gap there.

Both mirrors keep 24 MB, and the memory nodes 6 MB. mirror-0 is down for 40 MB of orders. With
--control the consumer prefers mirror-1.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from promotion_support import get_mirror_status, read_slots, wait_for_mirror_state
from restore_helpers import commit_orders
from standby_site import wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "6MB", "--force")
    for mirror_id in (0, 1):
        options = ("--id", mirror_id, "--host", "127.0.0.1", "--max-bytes", "24MB", "--force")
        run_checked(cluster, "admin", "add-mirror", *options)
        cluster.start("mirror", mirror_id)
        wait_for_mirror_state(cluster, mirror_id, "current")
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 500, size=8000))
    cluster.kill("mirror", 0)
    for _ in range(10):
        last_slot = commit_orders(cluster, 500, size=8000)
        wait_for_mirrored_slot(cluster, 1, last_slot)
    cluster.start("mirror", 0)
    wait_for_mirror_state(cluster, 0, "current")
    wait_until(lambda: get_mirror_status(cluster, 1)["first_slot"] > 1000, 10)
    first_slots = [get_mirror_status(cluster, mirror_id)["first_slot"] for mirror_id in (0, 1)]
    from_slot = last_slot - 2000
    if not 1000 < first_slots[1] < from_slot < first_slots[0]:
        fail_setup(f"expected only mirror-1 to hold slot {from_slot}; got {first_slots}")

    source = ("--source", "mirrors", "--mirror", 1 if IS_CONTROL else 0)
    slots, errors = read_slots(cluster, from_slot, *source)
    finish(
        slots == list(range(from_slot, last_slot + 1)),
        f"expected slots {from_slot} to {last_slot}, since mirror-1 is current and starts at slot "
        f"{first_slots[1]}; got {len(slots)} slots and {errors!r}",
    )
