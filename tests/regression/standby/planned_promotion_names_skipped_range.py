"""A planned promotion that gives up a range must not report that no acknowledged order is lost.

The standby's only mirror follows a mirror with a limit, so it lacks the first slots. The first
segment of every old memory node is damaged. With --control the segments are intact.
"""
from cluster_harness import NULL, SMALL, Cluster, get_data_directory, run_checked, wait_until
from promotion_support import SMALL_SITE, get_mirror_status, wait_for_mirror_state
from restore_helpers import commit_orders, corrupt_segment
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    limit = ("--max-bytes", "4MB", "--force")
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1", *limit)
    upstream = cluster.spawn("mirror", "--id", 0, stderr=NULL)
    last_slot = commit_orders(cluster, 2000, size=8000)
    wait_for_mirror_state(cluster, 0, "current")
    if not wait_until(lambda: get_mirror_status(cluster, 0).get("first_slot", 1) > 600, 30):
        fail_setup("the upstream still holds the slots of the first segment")
    # Its RAM still holds the removed batches.
    upstream.kill()
    upstream.wait()
    cluster.spawn("mirror", "--id", 0, stderr=NULL)
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    options = ("--id", 1, "--site", "west", "--host", "127.0.0.1", "--upstream", 0)
    run_checked(cluster, "admin", "add-mirror", *options)
    west.start_all()
    wait_for_mirrored_slot(cluster, 1, last_slot)
    for node_id in () if IS_CONTROL else range(5):
        corrupt_segment(get_data_directory(cluster, node_id) / "0000000000.seg", 3 << 19, 4096)

    report = west.promote("--skip-unreadable-data")
    print(report)
    if ("lacks slots" in report) == IS_CONTROL:
        fail_setup(f"expected a lost range only without --control; got {report!r}")
    finish(
        ("No acknowledged order is lost" in report) == IS_CONTROL
        and "consumers keep their positions" in report,
        f"expected the first sentence to agree with the lost ranges; got {report!r}",
    )
