"""H3: an intact site must resume within 5 s of its restart, also while the standby is down.

All memory nodes restart while two of the standby's three mirrors are down. A refusal that names
`vote-without-standby` is the documented behavior, and counts as the issue. With --control the
mirrors run.
"""
import time

from cluster_harness import Cluster
from promotion_support import SMALL_SITE
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    west.kill_servers([] if IS_CONTROL else [("mirror", 1), ("mirror", 2)])
    for index in range(5):
        cluster.kill("memory", index)
    for index in range(5):
        cluster.start("memory", index)
    start_time = time.monotonic()
    exit_code = cluster.submit(client=1, timeout=15)[0]
    finish(
        exit_code == 0,
        f"expected an acknowledgment within 15 s; got exit code {exit_code} after "
        f"{time.monotonic() - start_time:.1f} s, and required_command "
        f"{cluster.status()['required_command']!r}",
        is_within_ceiling="vote-without-standby" in str(cluster.status()["required_command"]),
    )
