"""A subscriber must replay archived history faster than the log grows, or it never catches up.

The S3 server answers each request after 80 ms. The control has no such latency.
"""
import time
from collections import Counter

from archive_helpers import (
    export_rows, parse_rows, start_archiving_mirror, wait_for_archived_slot, wait_for_mirror_expiry,
)
from cluster_harness import SMALL, STABLE, Cluster, run_checked, wait_until
from mock_s3 import MockS3
from restore_helpers import commit_orders
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

LOCATION = "s3://venue/orders"
LATENCY_SECONDS = 0.08
LOAD_SECONDS = 30

expect_failure(is_timing_dependent=True)

with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    store = MockS3()
    cluster.env |= store.environment
    cluster.start_all()
    start_archiving_mirror(cluster, 0, LOCATION)
    cluster.bench(LOAD_SECONDS, rate=200, clients=2).wait_for_report()
    end_slot = commit_orders(cluster, 1, client=5)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    wait_for_archived_slot(cluster, LOCATION, commit_orders(cluster, 6000, client=5), 30)
    if not wait_for_mirror_expiry(cluster, 0, end_slot):
        fail_setup("the mirror did not remove the archived history")
    # The restart empties the mirror's cache, which is small against a day of history.
    cluster.nodes["mirror", 0].terminate()
    cluster.nodes["mirror", 0].wait()
    cluster.start("mirror", 0)
    if not wait_until(lambda: cluster.get("mirror", 0, "health")[0] == 200, 20):
        fail_setup("the mirror did not restart")
    time.sleep(2)

    store.latency_seconds = 0 if IS_CONTROL else LATENCY_SECONDS
    start_time = time.monotonic()
    export_rows(cluster, "--archive", LOCATION)
    export_seconds = time.monotonic() - start_time

    store.requests.clear()
    start_time = time.monotonic()
    rows = parse_rows(
        run_checked(
            cluster, "tail", "--source", "mirrors", "--from", 1, "--to", end_slot, "--json",
            timeout=110,
        )
    )
    replay_seconds = time.monotonic() - start_time
    history_seconds = (rows[-1]["timestamp_ns"] - rows[0]["timestamp_ns"]) / 1e9
    finish(
        len(rows) == end_slot and replay_seconds < history_seconds,
        f"expected a replay of {history_seconds:.1f} s of history in less time; got "
        f"{replay_seconds:.1f} s with {dict(Counter(kind for kind, _ in store.requests))} "
        f"(`export` read the whole archive in {export_seconds:.1f} s)",
        is_within_ceiling=len(rows) == end_slot and replay_seconds < 90,
    )
