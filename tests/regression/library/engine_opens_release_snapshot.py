"""LM6: the example engine must resume from a snapshot of release 0.2.0.

The log is that of programs/write_engine_snapshot.py, whose snapshot precedes the close of client 1.
"""
import json
import shutil
from pathlib import Path

from cluster_harness import BIN, PIPE, Cluster, run_checked
from gateway_support import read_log_records
from verdict import fail_test, finish

FIXTURE_PATH = Path(__file__).parents[2] / "fixtures/engine-snapshot-0.2.0.jsonl"

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="SELL 10 100\nBUY 4 101\n")
    snapshot_path = shutil.copyfile(FIXTURE_PATH, cluster.root / "book")
    engine = cluster.popen(
        [BIN / "matching-engine", "--cluster", cluster.dir, "--snapshot", snapshot_path,
         "--client", 9, "--last-slot", 5],
        stdout=PIPE,
    )
    output = engine.communicate(timeout=60)[0]
    if engine.returncode != 0:
        fail_test(f"expected exit code 0; got {engine.returncode}")
    summary = json.loads(output.splitlines()[-1])
    records = read_log_records(cluster)
    actual = (
        [summary[name] for name in ("first_slot", "trade_count", "resting_count")],
        [record["message"]["payload"] for record in records if "message" in record],
    )
    expected = [3, 1, 0], ["FILL 2 4 100", "FILL 1 4 100", "CANCELLED 1"]
    finish(actual == expected, f"expected the summary and the reports {expected}; got {actual}")
