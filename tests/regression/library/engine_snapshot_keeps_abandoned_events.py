"""LM6, RD10: an engine whose snapshot is at the last shared slot must continue after a restore.

Clients 1 and 2 each have a resting order at the backup. Then client 2 closes its session, and an
engine saves a snapshot at the same slot. After the restore a copy without a snapshot publishes the
cancellations, and the first copy restarts. With --opening the lost event is instead the opening of
the publisher's session, and the restarted standby is the only copy.
With --control the backup includes the session event.
"""
import json
import sys
import time

from cluster_harness import BIN, PIPE, Cluster, run_checked, wait_until
from fenceline import Client
from gateway_support import read_log_records, start_engine
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, fail_test, finish

ENGINE_ID = 9
LOSES_OPENING = "--opening" in sys.argv


def save_snapshot(cluster: Cluster) -> int:
    """Runs a standby for 1 s, and returns the number of its events after slot 2."""
    engine = cluster.popen(
        [BIN / "matching-engine", "--cluster", cluster.dir, "--client", ENGINE_ID,
         "--snapshot", cluster.root / "book", "--takeover-timeout-ms", 86_400_000],
        stdout=PIPE,
    )
    time.sleep(1)
    engine.terminate()
    summary = json.loads((engine.communicate()[0].splitlines() or ["{}"])[-1])
    return int(summary["trailing_event_count"]) if summary.get("last_slot") == 2 else 0


with Cluster() as cluster:
    cluster.start_all()
    backup_path, snapshot_path = cluster.root / "backup", cluster.root / "book"
    log_path = cluster.root / "engine.log"
    with Client(cluster.dir, 1) as first_client, Client(cluster.dir, 2) as second_client:
        first_client.commit(b"BUY 1 100")
        second_client.commit(b"BUY 1 99")
        if not IS_CONTROL and LOSES_OPENING:
            run_checked(cluster, "backup", "--output", backup_path)
        # This session has no lease, so the standby cannot take over before the restore.
        with Client(cluster.dir, ENGINE_ID) as publisher:
            publisher.wait_until_ready()
            if not wait_until(lambda: save_snapshot(cluster) == 1, 60):
                fail_setup("the standby's snapshot lacks the opening")
            if not LOSES_OPENING:
                if not IS_CONTROL:
                    run_checked(cluster, "backup", "--output", backup_path)
                second_client.close_session()
                if not wait_until(lambda: save_snapshot(cluster) == 2, 60):
                    fail_setup("the standby's snapshot lacks the close")
    if IS_CONTROL:
        run_checked(cluster, "backup", "--output", backup_path)
    restore_cluster(cluster, backup_path)
    if not LOSES_OPENING:
        start_engine(cluster, ENGINE_ID)
        if not wait_until(lambda: cluster.status().get("last_slot") == 4, 20):
            fail_setup("the copy without a snapshot did not publish")
    standby = start_engine(cluster, ENGINE_ID, "--snapshot", snapshot_path)
    run_checked(cluster, "submit", "--client", 3, input="SELL 1 100\nBUY 1 100\n")
    wait_until(lambda: cluster.status().get("last_slot") == 8, 25)
    if not IS_CONTROL and not wait_until(lambda: any(cluster.root.glob("book.abandoned-*")), 25):
        fail_test(f"expected an abandoned snapshot; got none, and the log {log_path.read_text()!r}")
    time.sleep(1)
    records = read_log_records(cluster)
    report_count = sum("slot" in record and record["client"] == ENGINE_ID for record in records)
    finish(
        report_count == 4 and standby.poll() is None,
        f"expected 4 reports and a running engine; got {report_count} reports, exit code "
        f"{standby.poll()}, log {log_path.read_text()!r}",
    )
