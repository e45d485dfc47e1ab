"""One PUT that is answered with status 200 and an <Error> body must not stop archiving for good.

The control answers that PUT with status 500.
"""
from archive_helpers import read_archive_status, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, STABLE, Cluster, run_checked, wait_until
from mock_s3 import MockS3, Reply, make_error_reply
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

LOCATION = "s3://venue/orders"
failed_keys: list[str] = []


def fail_first_checkpoint(operation: str, key: str) -> Reply | None:
    if operation != "PUT" or "/checkpoints/" not in key or failed_keys:
        return None
    failed_keys.append(key)
    return make_error_reply(500 if IS_CONTROL else 200, "InternalError")


with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    store = MockS3()
    cluster.env |= store.environment
    cluster.start_all()
    start_archiving_mirror(cluster, 0, LOCATION)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    wait_for_archived_slot(cluster, LOCATION, commit_orders(cluster, 3000), 30)
    # A backlog, so that retention follows the watermark at once.
    store.inject_fault = lambda operation, key: make_error_reply(503, "SlowDown")
    last_slot = commit_orders(cluster, 6000)
    store.latency_seconds, store.inject_fault = 0.5, fail_first_checkpoint
    if not wait_until(lambda: failed_keys, 40):
        fail_setup("no checkpoint was written")
    wait_until(lambda: "has disappeared" in cluster.log("mirror", 0), 6)
    store.latency_seconds = 0
    has_resumed = wait_until(
        lambda: read_archive_status(cluster)["watermark_slot"] > last_slot - 1500, 20
    )
    finish(
        has_resumed,
        f"expected the archive to reach slot {last_slot}; got {read_archive_status(cluster)} and "
        f"{cluster.log('mirror', 0).splitlines()[-1][-230:]!r}",
    )
