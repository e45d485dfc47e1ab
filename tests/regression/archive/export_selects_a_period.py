"""`export` prints one client's orders of a period, and reads no other part of the history.

Its times survive `jq`, and a spreadsheet evaluates no cell of its CSV.
"""
import base64
import csv
import io
import re
import subprocess

from archive_helpers import export_rows, list_objects, parse_rows, require_same_orders
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders, read_stream, require_refusal
from verdict import fail_test, finish

PAYLOADS = ["=1+1", " @SUM(A1)", "-2", "'quoted", 'a,"b"', "a;=1+1", "a\t=1+1", "Zürich", "plain"]

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    for client, count in ((0, 3000), (1, 400), (2, 400), (1, 400), (1, 3000)):
        commit_orders(cluster, count, client=client)
    run_checked(cluster, "submit", "--client", 3, input="\n".join(PAYLOADS) + "\n")
    rows = export_rows(cluster)
    require_same_orders("the whole history", rows, read_stream(cluster)[1])

    output = run_checked(cluster, "export", "--client", 3)
    filtered = subprocess.check_output(["jq", "-c", "."], input=output, text=True)
    for row, original in zip(parse_rows(filtered), parse_rows(output), strict=True):
        time_ns = subprocess.check_output(["date", "-d", row["timestamp"], "+%s%N"])
        if int(time_ns) != original["timestamp_ns"]:
            fail_test(f"expected the time of {original} after jq; got {row}")

    backup = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup)
    segments = list_objects(backup, "batches")
    for path in (segments[0], segments[-1]):
        path.unlink()
    period = ("--client", 1, "--since", rows[3000]["timestamp"], "--until", rows[4199]["timestamp"])
    for source in ((), ("--archive", backup)):
        require_same_orders(
            f"the period from {source}",
            export_rows(cluster, *source, *period),
            rows[3000:3400] + rows[3800:4200],
        )

    late_backup = cluster.root / "late"
    run_checked(cluster, "backup", "--output", late_backup, "--from", 6000)
    require_refusal(cluster.run("export", "--archive", late_backup, *period), "a later --since")
    if "RFC 3339" not in cluster.run("export", "--since", "yesterday")[2]:
        fail_test("expected a refusal of --since yesterday")

    text = run_checked(cluster, "export", "--client", 3, "--format", "csv")
    if match := re.search(r'(^|[,;\t])[ "]*[=+@-]', text, re.M):
        fail_test(f"expected no cell that starts a formula; got {match} in {text!r}")
    payloads = [
        record["payload"].removeprefix("'")
        or base64.b64decode(record["payload_base64"].removeprefix("'")).decode()
        for record in csv.DictReader(io.StringIO(text))
    ]
    finish(payloads == PAYLOADS, f"expected {PAYLOADS} from the CSV; got {payloads}")
