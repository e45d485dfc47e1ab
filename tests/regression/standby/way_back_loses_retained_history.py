"""A planned promotion must keep the retained history, also to a standby added during a backfill.

The cluster has a retention rule. It moves to site west, and the operator adds the standby east at
once, as "The way back" in docs/guides/standby.md does. No fault is injected. With --control, east
is added after the memory nodes of west have become healthy.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, describe_result, read_slots, wait_for_standby
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "100MB", "--force")
    for _ in range(4):
        last_slot = commit_orders(cluster, 4000, size=8000)
    if not wait_until(lambda: cluster.status()["first_slot"] > 1, 30):
        fail_setup("retention has removed nothing")
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()

    west.promote()
    if IS_CONTROL:
        west.wait_for_backfill()
    east = StandbySite(cluster, "east", *SMALL_SITE, "--mirrors", 1)
    east.start_servers(east.list_servers("mirror"))
    east.start_servers(east.list_servers("memory") + east.list_servers("replica"))
    for node in cluster.nodes:
        cluster.kill(*node)
    west.wait_for_backfill()
    wait_for_standby(cluster)
    first_slot = cluster.status()["first_slot"]
    expected_slots, errors = read_slots(cluster, first_slot)
    if expected_slots != list(range(first_slot, last_slot + 1)):
        fail_setup(f"west does not serve slots {first_slot} to {last_slot}: {errors}")
    print(f"west is healthy and serves slots {first_slot} to {last_slot}; east is ready, current")

    result = cluster.run(*east.get_promote_arguments(), timeout=90)
    print(describe_result(result))
    if result[0] == 0:
        east.wait_for_backfill()
    # The size limit counts whole intervals, so the oldest few may go.
    required_slot = first_slot + (last_slot - first_slot) // 20
    slots, errors = read_slots(cluster, required_slot)
    finish(
        slots == list(range(required_slot, last_slot + 1)),
        f"expected slots {required_slot} to {last_slot} after the planned promotion; got "
        f"{len(slots)} slots, first_slot {cluster.status()['first_slot']} and {errors!r}",
    )
