"""Repeating a completed `promote` must not delete history under the old site's retention rule.

The promotion is run from the copy of the operator's files at the standby, where the operator then
lifts the rule. Later the command is repeated in the first directory, which has the earlier
cluster.toml, while the sealed old site still runs. With --control it is not repeated.
"""
import shutil

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, describe_result, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "8MB", "--force")
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 100, size=10)
    first_directory, cluster.dir = cluster.dir, cluster.root / "standby-copy"
    shutil.copytree(first_directory, cluster.dir, ignore=shutil.ignore_patterns("data", "sites"))
    west.promote()
    west.wait_for_backfill()
    print(run_checked(cluster, "admin", "set-retention"))
    last_slot = commit_orders(cluster, 4000, size=8000)

    if not IS_CONTROL:
        result = cluster.run(*west.get_promote_arguments(), dir=first_directory, timeout=60)
        print(describe_result(result))
    wait_until(lambda: cluster.status()["first_slot"] > 1, 5)
    slots, errors = read_slots(cluster, 1)
    finish(
        len(slots) == last_slot,
        f"expected all {last_slot} slots; got first_slot {cluster.status()['first_slot']} and "
        f"{errors!r}",
    )
