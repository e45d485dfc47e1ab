"""KE1: after `revoke-mirror` has succeeded, that mirror must get no further order.

A mirror of the first site is changed with `add-mirror` after a promotion, as `promote` advises for
one with an archive, and is revoked later. With --control there is no promotion.
"""
import time

from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    archive = cluster.root / "archive"
    cluster.start_all()
    start_archiving_mirror(cluster, 0, archive)
    if not IS_CONTROL:
        west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
        west.start_all()
        print(west.promote())
        west.wait_for_backfill()
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 10, 20), 30)

    options = ("--id", 0, "--host", "127.0.0.2", "--archive", archive)
    print(run_checked(cluster, "admin", "add-mirror", *options))
    print(run_checked(cluster, "admin", "revoke-mirror", "--id", 0))
    time.sleep(2)
    commit_orders(cluster, 10, 20, prefix="later")
    time.sleep(4)
    rows = parse_rows(run_checked(cluster, "export", "--archive", archive))
    copied_count = sum(row["payload"].startswith("later") for row in rows)
    finish(
        copied_count == 0,
        f"expected the revoked mirror to copy none of 10 later orders; got {copied_count}",
    )
