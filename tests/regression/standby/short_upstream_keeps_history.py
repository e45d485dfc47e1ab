"""A planned promotion must keep the history that the standby's upstream mirror has removed.

The cluster keeps all history. The standby's only mirror follows a mirror with a limit of 4 MB, so
it lacks the first slots. With --control the upstream has no limit.
"""
from cluster_harness import NULL, SMALL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, get_mirror_status, read_slots, wait_for_mirror_state
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    limit = () if IS_CONTROL else ("--max-bytes", "4MB", "--force")
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1", *limit)
    upstream = cluster.spawn("mirror", "--id", 0, stderr=NULL)
    last_slot = commit_orders(cluster, 2000, size=8000)
    wait_for_mirror_state(cluster, 0, "current")
    if not IS_CONTROL and not wait_until(
        lambda: get_mirror_status(cluster, 0).get("first_slot", 1) > 1, 30
    ):
        fail_setup("the upstream has removed nothing")
    # Its RAM still holds the removed batches.
    upstream.kill()
    upstream.wait()
    cluster.spawn("mirror", "--id", 0, stderr=NULL)
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    options = ("--id", 1, "--site", "west", "--host", "127.0.0.1", "--upstream", 0)
    run_checked(cluster, "admin", "add-mirror", *options)
    west.start_all()
    if not wait_until(lambda: cluster.status()["standby"]["ready"] == IS_CONTROL, 30):
        fail_test(f"expected ready to be {IS_CONTROL}; got {cluster.status()['standby']}")

    print(west.promote())
    west.wait_for_backfill()
    slots, errors = read_slots(cluster, 1)
    finish(
        slots == list(range(1, last_slot + 1)),
        f"expected slots 1 to {last_slot}; got {len(slots)} slots and {errors!r}",
    )
