"""A planned promotion must keep the history, or fail, if one mirror crashes while it runs.

The standby has the default three mirrors. Two of them lag, because their link to the active site is
down; `status` shows the standby as ready and current. The third crashes during the Copy step, and
is restarted afterwards. With --control it does not crash.
"""
import time

from cluster_harness import NULL, PIPE, SMALL, Cluster, wait_until
from promotion_support import (
    SMALL_SITE, describe_result, load_firewall_rules, read_slots, wait_for_mirror_state,
    wait_for_standby,
)
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

LAGGING_GROUP_ID = 5001

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE)
    west.start_servers([("mirror", 0), *west.list_servers("memory"), *west.list_servers("replica")])
    for mirror_id in (1, 2):
        cluster.spawn(
            "mirror", "--id", mirror_id, dir=west.directory, stderr=NULL, group=LAGGING_GROUP_ID
        )
    west.wait_for_mirrors("current")
    commit_orders(cluster, 500, size=8000)
    ports = f"{cluster.base + 20}-{cluster.base + 24}"
    load_firewall_rules([f"meta skgid {LAGGING_GROUP_ID} th dport {ports} drop"])
    last_slot = commit_orders(cluster, 2000, size=8000)
    wait_for_mirrored_slot(cluster, 0, last_slot)
    wait_for_standby(cluster)

    promotion = cluster.spawn(*west.get_promote_arguments(), stdout=PIPE, stderr=PIPE)
    log_path, deadline = west.get_log_path(("memory", 0)), time.monotonic() + 30
    while "seal for generation" not in log_path.read_text():
        if time.monotonic() > deadline:
            fail_setup("promote did not reach the Copy step")
    if not IS_CONTROL:
        west.kill_servers([("mirror", 0)])
    output, errors = promotion.communicate(timeout=90)
    print(describe_result((promotion.returncode, output, errors)))

    load_firewall_rules([])
    if not IS_CONTROL:
        west.start_servers([("mirror", 0)])
    if promotion.returncode != 0:
        print(west.promote())
    for mirror_id in range(3):
        wait_for_mirror_state(cluster, mirror_id, "current")
    west.wait_for_backfill()
    wait_until(lambda: len(read_slots(cluster, 1)[0]) == last_slot, 5)
    slots, errors = read_slots(cluster, 1)
    finish(
        slots == list(range(1, last_slot + 1)),
        f"expected slots 1 to {last_slot}, since no retention rule is set; got {len(slots)} slots, "
        f"first_slot {cluster.status()['first_slot']} and {errors!r}",
    )
