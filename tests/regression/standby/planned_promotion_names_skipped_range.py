"""A planned promotion that gives up a range must not report that no acknowledged order is lost.

The standby's only mirror follows a mirror with a limit, so it lacks the first slots. One of
those is damaged on every old memory node. With --control it is intact.
"""
import re

from cluster_harness import NULL, SMALL, Cluster, get_data_directory, run_checked, wait_until
from promotion_support import SMALL_SITE, get_mirror_status, wait_for_mirror_state
from restore_helpers import commit_orders, wait_for_stored_slot
from standby_site import StandbySite, wait_for_mirrored_slot
from storage_faults import flip_bit
from verdict import IS_CONTROL, fail_setup, finish

SAMPLE_BYTES = 1024


def damage_early_order(cluster: Cluster) -> None:
    """Flips a bit in every copy of one order. Its offset differs between the nodes."""
    directories = [get_data_directory(cluster, node_id) for node_id in range(5)]
    segments = [{path: path.read_bytes() for path in entry.glob("*.seg")} for entry in directories]
    first_segment = segments[0][directories[0] / "0000000000.seg"]
    for offset in range(3 << 19, len(first_segment), SAMPLE_BYTES):
        sample = first_segment[offset:][:SAMPLE_BYTES]
        # Only an encrypted payload has so many distinct byte values.
        if len(set(sample)) > 240 and all(
            any(sample in contents for contents in files.values()) for files in segments
        ):
            for files in segments:
                for path, contents in files.items():
                    for match in re.finditer(re.escape(sample), contents):
                        flip_bit(path, match.start())
            return
    fail_setup("no payload of the first segment is on every memory node")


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
    wait_for_stored_slot(cluster, range(5), last_slot)
    if not IS_CONTROL:
        damage_early_order(cluster)

    report = west.promote("--skip-unreadable-data")
    print(report)
    if ("lacks slots" in report) == IS_CONTROL:
        fail_setup(f"expected a lost range only without --control; got {report!r}")
    finish(
        ("No acknowledged order is lost" in report) == IS_CONTROL
        and "consumers keep their positions" in report,
        f"expected the first sentence to agree with the lost ranges; got {report!r}",
    )
