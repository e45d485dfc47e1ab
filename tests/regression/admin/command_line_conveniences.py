"""The command line suggests a subcommand, reads FENCELINE_CLUSTER, takes durations with a unit, and
reports the slots that it has verified.
"""
import json
import os
import subprocess

from cluster_harness import BIN, Cluster
from verdict import finish

failures = []


def check_command(command_line: str, is_success: bool, expected_text: str) -> str:
    """Runs `fenceline command_line` without --cluster, and returns its output and its errors."""
    result = subprocess.run(
        [BIN / "fenceline", *command_line.split()], capture_output=True, text=True, timeout=60
    )
    text = result.stdout + result.stderr
    if (result.returncode == 0) != is_success or expected_text not in text:
        failures.append(f"{command_line}: expected {expected_text!r}, got {result}")
    return text


os.environ.pop("FENCELINE_CLUSTER", None)
check_command("stauts --cluster x", False, "'stauts'. Did you mean `fenceline status`?")
check_command("admin --cluster x ad-client", False, "Did you mean `fenceline admin add-client`?")
check_command("set-retention", False, "Did you mean `fenceline admin set-retention`?")
check_command("xyz", False, "unknown command 'xyz'. Run with --help")
check_command("status --cluster x stauts", False, "not expected: stauts")
check_command("status", False, "--cluster is required")

with Cluster() as cluster:
    cluster.start_all()
    cluster.submit(count=3)
    os.environ["FENCELINE_CLUSTER"] = str(cluster.dir)
    check_command("read --client 0 --timeout 1.5m", True, '{"last_slot": 3}')
    check_command("read --client 0 --cluster missing", False, "missing")
    for age, text in {"30d": "30d", "36h": "36h", "172800": "2d", "4000.5s": "4000500ms"}.items():
        check_command(f"admin set-retention --max-age {age}", True, f"keeps {text} of history")
    for age in ("30x", "d", "nan", "nand", "-1d", "0s", "99999d", "1d12h"):
        check_command(f"admin set-retention --max-age={age}", False, f"'{age}' is not a duration")
    check_command("verify", True, "ok from slot 1 through slot 3, up to 2")
    rows = check_command("verify --json", True, '"last_timestamp":"2').splitlines()
    last_slots = [json.loads(row)["last_slot"] for row in rows]
    finish(not failures and max(last_slots) == 3, f"failures: {failures}; last slots: {last_slots}")
