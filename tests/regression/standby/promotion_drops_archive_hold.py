"""After a planned promotion, retention must still remove no unarchived order.

The archiving mirror is added after the standby's nodes have started. It is down during the
promotion and for some time afterwards. With --control there is no promotion.
"""
from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, describe_result, wait_for_mirror_state
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, finish

ARCHIVING_MIRROR_ID = 5

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    archive = cluster.root / "archive"
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    start_archiving_mirror(cluster, ARCHIVING_MIRROR_ID, archive)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "8MB", "--force")
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 500, size=8000), 60)

    cluster.kill("mirror", ARCHIVING_MIRROR_ID)
    commit_orders(cluster, 2000, size=8000)
    if not IS_CONTROL:
        print(west.promote())
    last_slot = commit_orders(cluster, 2000, size=8000)
    wait_until(lambda: cluster.status()["first_slot"] > 501, 5)
    print(f"the archive ends at slot 500; the nodes start at slot {cluster.status()['first_slot']}")

    cluster.start("mirror", ARCHIVING_MIRROR_ID)
    wait_for_mirror_state(cluster, ARCHIVING_MIRROR_ID, "current")

    def has_last_slot() -> bool:
        return f'"last_slot":{last_slot}' in cluster.run(
            "verify", "--archive", archive, "--json"
        )[1].replace(" ", "")

    wait_until(has_last_slot, 20)
    print(describe_result(cluster.run("verify", "--archive", archive)))
    exit_code, output, errors = cluster.run("export", "--archive", archive, timeout=60)
    order_count = len(parse_rows(output))
    finish(
        exit_code == 0 and order_count == last_slot,
        f"expected {last_slot} orders in the archive; got {order_count} and {errors!r}",
    )
