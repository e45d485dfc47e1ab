"""LM6, RD10: two running copies return to a snapshot after a restore, and send each report once.

The restore abandons a trade and its reports. Both copies have applied that trade, and have a
snapshot from before it. With --control the backup includes the trade.
"""
import json

from cluster_harness import BIN, PIPE, Cluster, read_line, run_checked, wait_until
from fenceline import Client, Subscriber
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish


def read_reports(cluster: Cluster) -> list[bytes]:
    with Subscriber(cluster.dir, should_follow=False, timeout=60) as subscriber:
        return [order.message.payload for order in subscriber.iterate_orders() if order.message]


def wait_for_reports(cluster: Cluster, report_count: int) -> None:
    if wait_until(lambda: len(read_reports(cluster)) >= report_count, 60) is None:
        fail_setup(f"expected {report_count} reports; got {read_reports(cluster)}")


with Cluster() as cluster:
    cluster.start_all()
    backup_path = cluster.root / "backup"
    last_slot = 12 if IS_CONTROL else 9
    command = [BIN / "matching-engine", "--cluster", cluster.dir, "--last-slot", last_slot]
    snapshot_paths = [cluster.root / name for name in ("first", "second")]
    engines = [
        cluster.popen(
            [*command, "--client", 9, "--snapshot", path, "--snapshot-interval", 4,
             "--snapshot-period-ms", 86_400_000],
            stdout=PIPE,
        )
        for path in snapshot_paths
    ]
    with Client(cluster.dir, 1) as client:
        client.commit_all([b"SELL 10 100", b"BUY 1 100"])
        wait_for_reports(cluster, 2)
        if wait_until(lambda: all(path.exists() for path in snapshot_paths), 60) is None:
            fail_setup("a copy saved no snapshot at slot 4")
        if not IS_CONTROL:
            run_checked(cluster, "backup", "--output", backup_path)
        client.commit(b"BUY 2 100")
        wait_for_reports(cluster, 4)
        for engine in engines:
            while json.loads(read_line(engine))["slot"] != 5:
                pass
    if IS_CONTROL:
        run_checked(cluster, "backup", "--output", backup_path)
    restore_cluster(cluster, backup_path)
    wait_for_reports(cluster, 5 if IS_CONTROL else 3)
    with Client(cluster.dir, 2) as client:
        client.commit_all([b"SELL 7 100", b"BUY 3 100"])
    summaries = [
        json.loads(engine.communicate(timeout=60)[0].splitlines()[-1])
        for engine in (*engines, cluster.popen(command, stdout=PIPE))
    ]
    kept_reports = [b"FILL 3 2 100", b"FILL 1 2 100"] if IS_CONTROL else []
    expected = [b"FILL 2 1 100", b"FILL 1 1 100", *kept_reports, b"CANCELLED 1",
                b"FILL 2 3 100", b"FILL 1 3 100"]
    reports = read_reports(cluster)
    first_slots = [summary["first_slot"] for summary in summaries[:2]]
    finish(
        reports == expected
        and len({summary["digest"] for summary in summaries}) == 1
        and first_slots == ([1, 1] if IS_CONTROL else [5, 5]),
        f"expected {expected} and one digest; got {reports} and {summaries}",
    )
