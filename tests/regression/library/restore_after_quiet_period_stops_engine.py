"""LM6: an engine whose snapshot is at the last shared slot must continue after a restore.

Retention removes the last order before the backup. The snapshot follows the backup by idle batches
only, or with --close by the close of client 1; an older one then precedes the backup, except with
--one-snapshot. With --control all precede it.
"""
import json
import sys

from cluster_harness import BIN, LIGHT, PIPE, Cluster, run_checked
from fenceline import Client
from idle_retention import wait_for_checkpoint, wait_for_removal
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    backup_path, snapshot_path = cluster.root / "backup", cluster.root / "book"
    command = [BIN / "matching-engine", "--cluster", cluster.dir, "--snapshot", snapshot_path]
    if "--one-snapshot" in sys.argv:
        command += ["--snapshot-period-ms", "3600000"]
    engine = cluster.popen(command, stdout=PIPE)
    with Client(cluster.dir, 1) as client:
        client.commit(b"SELL 1 100")
        run_checked(cluster, "submit", "--client", 2, input="SELL 1 101\n")
        wait_for_removal(cluster)
        if "--close" in sys.argv and "--one-snapshot" not in sys.argv:
            engine.terminate()
            engine.wait()
            engine = cluster.popen(command, stdout=PIPE)
        if not IS_CONTROL:
            run_checked(cluster, "backup", "--output", backup_path)
        if "--close" in sys.argv:
            client.close_session()
        wait_for_checkpoint(cluster)
        engine.terminate()
        if engine.wait() != 0:
            fail_setup("the first engine did not save a snapshot")
    if IS_CONTROL:
        run_checked(cluster, "backup", "--output", backup_path)
    restore_cluster(cluster, backup_path)
    engine = cluster.popen([*command, "--last-slot", 3], stdout=PIPE, stderr=PIPE)
    run_checked(cluster, "submit", "--client", 1, input="SELL 1 100\n")
    output, errors = engine.communicate(timeout=60)
    if engine.returncode != 0:
        finish(
            False,
            f"expected exit code 0; got {engine.returncode}: {errors.strip()}",
            is_within_ceiling=engine.returncode == 1 and "stored with the backup" in errors,
        )
    resting_count = json.loads(output.splitlines()[-1])["resting_count"]
    finish(
        resting_count == 1,
        f"expected only the last order to rest; got {resting_count} orders",
        is_within_ceiling=False,
    )
