"""A mirror must not serve subscribers from the archive of another cluster.

A new cluster gets the archive location of its predecessor. The control uses an unused location.
"""
from archive_helpers import (
    parse_rows,
    read_archive_status,
    start_archiving_mirror,
    wait_for_archived_slot,
)
from cluster_harness import NODES, SMALL, STABLE, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

TUNING = {**SMALL, **STABLE}

with Cluster(tuning=TUNING) as former, Cluster(tuning=TUNING) as cluster:
    archive = former.root / "archive"
    former.start_all()
    start_archiving_mirror(former, 0, archive)
    for _ in range(6):
        last_slot = commit_orders(former, 1000, client=3, prefix="former")
    wait_for_archived_slot(former, archive, last_slot, 30)
    for node in [*NODES, ("mirror", 0)]:
        former.kill(*node)

    cluster.start_all()
    commit_orders(cluster, 100)
    expected_rows = parse_rows(run_checked(cluster, "tail", "--to", 100, "--json"))
    commit_orders(cluster, 5000)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    commit_orders(cluster, 1500)
    if not wait_until(
        lambda: all(cluster.metrics("memory", index)["retention_slot"] > 100 for index in range(5)),
        30,
    ):
        fail_setup("retention did not remove the first 100 slots")
    start_archiving_mirror(cluster, 0, cluster.root / "archive" if IS_CONTROL else archive)
    if not wait_until(lambda: cluster.get("mirror", 0, "health")[0] == 200, 20):
        fail_setup("the mirror did not start")
    wait_until(lambda: read_archive_status(cluster).get("failing"), 3)

    # A new session, which the subscriber can decode whatever it has applied before.
    acknowledged_slot = commit_orders(cluster, 1, size=8, client=7, prefix="latest")
    exit_code, output, errors = cluster.run("tail", "--no-follow", "--json", "--timeout", 10)
    rows = parse_rows(output)
    latest_slots = [row["slot"] for row in rows if row["payload"].startswith("latest")]
    finish(
        rows[:100] == expected_rows if rows else exit_code == 1,
        f"expected an error, or {acknowledged_slot} orders with the latest at slot"
        f" {acknowledged_slot}; got exit code {exit_code} and {len(rows)} orders"
        f" ({sum(row['void'] for row in rows)} void) with the latest at {latest_slots}, and"
        f" {errors!r}",
    )
