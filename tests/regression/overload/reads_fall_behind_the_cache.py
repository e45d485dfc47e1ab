"""No read may wait 5 s after a leader's pause at peak, beside two lying followers (P5).

The load is the first 12 s of `leader_pause_with_hot_client`. With --control, it is a tenth and has
no faults.
"""
import json
import subprocess
import tempfile
from pathlib import Path

from cluster_harness import BIN, NULL
from verdict import IS_CONTROL, expect_failure, fail_setup, fail_test, finish

WORKLOAD_PATH = Path(__file__).parents[3] / "workloads/leader_pause_with_hot_client.json"
LIARS = ["replica:3", "replica:4"]
MAX_WAIT_MS = 5000

expect_failure(is_timing_dependent=True)

workload = json.loads(WORKLOAD_PATH.read_text())
workload["phases"][-1]["duration_ms"] = 9000
workload["faults"].insert(
    0, {"at_ms": 1000, "action": "lie", "targets": LIARS, "behavior": "false_ack"}
)
if IS_CONTROL:
    workload["faults"] = []
    for phase in workload["phases"]:
        phase["orders_per_second"] //= 10

with tempfile.TemporaryDirectory() as directory:
    workload_path, report_path = Path(directory, "workload.json"), Path(directory, "report.json")
    workload_path.write_text(json.dumps(workload))
    exit_code = subprocess.run(
        [BIN / "fenceline-bench", "--workload", workload_path, "--json", report_path], stdout=NULL
    ).returncode
    if exit_code > 1:
        fail_setup(f"fenceline-bench exited with {exit_code}")
    report = json.loads(report_path.read_text())

if violations := [item for item in report["violations"] if item["promise"] != "P5"]:
    fail_test(f"expected no safety violation, got {violations}")
waits = report["longest_wait_ms"]
finish(
    waits.get("read", 0) < MAX_WAIT_MS,
    f"expected no read to wait 5 s; got {waits} ms",
    is_within_ceiling=max(waits.values(), default=0) < 35_000,
)
