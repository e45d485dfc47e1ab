"""LM6: after a quiet period, a restarted engine applies the closes that it missed, or fails.

Retention removes the last order while the engine runs. The order's session closes while the engine
is down, and a checkpoint follows. A copy of the snapshot starts after that close is removed too.
With --control, nothing is removed before the first restart.
"""
import json
import shutil

from cluster_harness import BIN, LIGHT, PIPE, Cluster, run_checked
from fenceline import Client
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, fail_test, finish

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    snapshot_path, copy_path = cluster.root / "book", cluster.root / "copy"
    command = [BIN / "matching-engine", "--cluster", cluster.dir, "--last-slot", 2, "--snapshot"]
    engine = cluster.popen([*command, snapshot_path], stdout=PIPE)
    with Client(cluster.dir, 1) as client:
        client.commit(b"SELL 1 100")
        if IS_CONTROL:
            wait_for_checkpoint(cluster)
        else:
            wait_for_removal(cluster)
        engine.terminate()
        engine.communicate(timeout=30)
        client.close_session()
    shutil.copy(snapshot_path, copy_path)
    wait_for_checkpoint(cluster)
    engine = cluster.popen([*command, snapshot_path], stdout=PIPE, stderr=PIPE)
    wait_for_checkpoint(cluster)
    wait_for_removal(cluster)
    run_checked(cluster, "submit", "--client", 2, input="BUY 1 100\n")
    output, errors = engine.communicate(timeout=30)
    if engine.returncode or json.loads(output.splitlines()[-1])["trade_count"]:
        fail_test(f"expected exit code 0 and no trade; got {engine.returncode}: {output}{errors}")
    engine = cluster.popen([*command, copy_path], stdout=PIPE, stderr=PIPE)
    errors = engine.communicate(timeout=30)[1]
    finish("retention" in errors, f"expected a retention error from the copy; got {errors!r}")
