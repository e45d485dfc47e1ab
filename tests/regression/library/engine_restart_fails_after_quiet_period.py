"""LM6: the example engine must resume from the snapshot that it has just written.

The engine follows the log while retention removes the interval of the last order. It gets SIGTERM,
and starts again at once. With --control there is no retention rule.
"""
import json
import time

from cluster_harness import BIN, LIGHT, PIPE, Cluster, run_checked, wait_until
from gateway_support import run_admin
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    snapshot_path = cluster.root / "book"
    command = [BIN / "matching-engine", "--cluster", cluster.dir, "--snapshot", snapshot_path]
    engine = cluster.popen(command, stdout=PIPE)
    run_checked(cluster, "submit", "--client", 1, input="SELL 1 100\nBUY 1 100\n")
    time.sleep(2)
    if not IS_CONTROL:
        run_admin(cluster, "set-retention", "--max-age", 10, "--force")
        if not wait_until(lambda: cluster.status()["first_slot"] > 2, 60):
            fail_setup("retention removed nothing")
    engine.terminate()
    if json.loads(engine.communicate()[0].splitlines()[-1])["last_slot"] != 2 or engine.returncode:
        fail_setup("the first engine did not stop cleanly at slot 2")
    engine = cluster.popen([*command, "--last-slot", 3], stdout=PIPE, stderr=PIPE)
    run_checked(cluster, "submit", "--client", 1, input="SELL 1 100\n")
    errors = engine.communicate(timeout=30)[1].strip()
    finish(engine.returncode == 0, f"expected exit code 0; got {engine.returncode}: {errors}")
