"""After a planned promotion without a fault, a subscriber must get an older slot within 5 s.

The standby has five mirrors, all current. The race shows in some promotions, so the script makes up
to twelve. With --control each standby has one mirror.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked
from promotion_support import SMALL_SITE
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

MAX_WAIT_SECONDS = 5

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    old_servers = dict(cluster.nodes)
    waits: list[float] = []
    while len(waits) < 12 and max(waits, default=0) < MAX_WAIT_SECONDS:
        mirror_count = 1 if IS_CONTROL else 5
        site = StandbySite(cluster, f"site-{len(waits)}", *SMALL_SITE, "--mirrors", mirror_count)
        site.start_all()
        # The slot lies before the newest checkpoint.
        slot = commit_orders(cluster, 400, size=8000) - 300
        site.promote()
        start_time = time.monotonic()
        run_checked(cluster, "tail", "--from", slot, "--to", slot, "--timeout", 40, timeout=50)
        waits.append(round(time.monotonic() - start_time, 1))
        site.wait_for_backfill()
        for (kind, index), process in old_servers.items():
            process.kill()
            if kind == "mirror":
                run_checked(cluster, "admin", "remove-mirror", "--id", index)
        old_servers = site.processes
    finish(
        max(waits) < MAX_WAIT_SECONDS,
        f"expected no read to wait {MAX_WAIT_SECONDS} s; got {waits}",
    )
