"""A subscriber of archived history must wait while the store is down.

The cluster has two mirrors, of which one archives. In the control it has only the archiving one.
"""
import time

from archive_helpers import (
    parse_rows, start_archiving_mirror, wait_for_archived_slot, wait_for_mirror_expiry,
)
from cluster_harness import PIPE, SMALL, STABLE, Cluster, run_checked, wait_until
from mock_s3 import MockS3, make_error_reply
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

LOCATION = "s3://venue/orders"
OUTAGE_SECONDS = 10

with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    store = MockS3()
    cluster.env |= store.environment
    cluster.start_all()
    start_archiving_mirror(cluster, 0, LOCATION)
    mirror_ids = [0] if IS_CONTROL else [0, 1]
    if not IS_CONTROL:
        run_checked(cluster, "admin", "add-mirror", "--id", 1, "--host", "127.0.0.1")
        cluster.start("mirror", 1)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    wait_for_archived_slot(cluster, LOCATION, commit_orders(cluster, 6000), 30)
    if not all(wait_for_mirror_expiry(cluster, index, 100) for index in mirror_ids):
        fail_setup("the mirrors did not remove the archived history")

    store.inject_fault = lambda operation, key: make_error_reply(503, "SlowDown")
    start_time = time.monotonic()
    tail = cluster.spawn(
        "tail", "--source", "mirrors", "--to", 10, "--json", "--timeout", 60, stdout=PIPE,
        stderr=PIPE,
    )
    wait_until(lambda: tail.poll() is not None, OUTAGE_SECONDS)
    store.inject_fault = lambda operation, key: None
    output, errors = tail.communicate(timeout=70)
    finish(
        tail.returncode == 0 and len(parse_rows(output)) == 10,
        f"expected 10 orders after an outage of {OUTAGE_SECONDS} s; got {len(parse_rows(output))}"
        f" and exit code {tail.returncode} after {time.monotonic() - start_time:.1f} s:"
        f" {errors.strip()!r}",
    )
