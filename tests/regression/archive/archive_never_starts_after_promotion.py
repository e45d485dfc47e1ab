"""AR1, AR2: an archiving mirror that is added at a promoted site must archive the history.

The promotion is planned, no fault occurs, and all memory nodes are healthy before `add-mirror`.
With --control there is no promotion.
"""
from archive_helpers import parse_rows
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

MIRROR_ID = 5


def count_archived_orders() -> int:
    return len(parse_rows(cluster.run("export", "--archive", archive)[1]))


with Cluster(tuning=SMALL) as cluster:
    archive, directory = cluster.root / "archive", cluster.dir
    cluster.start_all()
    commit_orders(cluster, 500, size=8000)
    if not IS_CONTROL:
        west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
        west.start_all()
        west.promote()
        west.wait_for_backfill()
        directory = west.directory
    options = ("--id", MIRROR_ID, "--host", "127.0.0.1", "--archive", archive)
    run_checked(cluster, "admin", "add-mirror", *options)
    cluster.start("mirror", MIRROR_ID, dir=directory)
    last_slot = commit_orders(cluster, 500, size=8000)
    wait_until(lambda: count_archived_orders() == last_slot, 20)
    order_count = count_archived_orders()
    print(cluster.run("status")[1], cluster.log("mirror", MIRROR_ID))
    finish(
        order_count == last_slot,
        f"expected {last_slot} archived orders within 20 s; got {order_count}",
    )
