"""The history, lease, gateway index and engine snapshot of release 0.3.0 must open whole.

Retention has removed the slots behind the index's messages and the snapshot's trades, so neither
can have been rebuilt. --release-0.4 opens the data of release 0.4.0, with its controls, named
subscriber and drop copy.
"""
import json
import re
import sys

from cluster_harness import BIN, PIPE, run_checked, wait_until
from gateway_support import Gateway, Member, read_log_records, run_admin
from release_fixture import ReleaseCluster
from verdict import fail_test, finish

RELEASE = "0.4.0" if "--release-0.4" in sys.argv else "0.3.0"


def expect_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        fail_test(f"expected {subject} {str(expected)[:400]}; got {str(actual)[:400]}")


def expect_recorded_messages(port: int, username: str, file_name: str) -> None:
    session_name, messages = json.loads((stage / file_name).read_text())
    member = Member(port, username, 1, session_name, login_timeout=30)
    member.wait_for_messages(len(messages), 30)
    actual = [message.hex() for message in list(member.messages.values())]
    # A drop copy continues with the session events that followed its recording.
    expect_equal(file_name, actual[:len(messages)] if username == "FIRM" else actual, messages)
    member.log_out()


with ReleaseCluster(RELEASE) as cluster:
    stage = cluster.stage_directory
    stream = (stage / "stream").read_text()
    orders = [json.loads(line) for line in stream.splitlines()]
    generation = ("--generation", orders[0]["generation"])
    cluster.start_all()
    status = cluster.status()
    expect_equal("the first slot", status["first_slot"], orders[0]["slot"])
    expect_equal("the retention rule", status["retention"]["max_bytes"], 10**9)
    arguments = ("--from", orders[0]["slot"], *generation, "--no-follow", "--json")
    if RELEASE == "0.3.0":
        # It printed no order numbers.
        rows = re.sub(r'"order_number": \d+, ', "", run_checked(cluster, "tail", *arguments))
    else:
        rows = run_checked(cluster, "tail", "--subscriber", "risk", *arguments)
        clients = json.loads(run_admin(cluster, "list-clients", "--json"))["clients"]
        controls = clients[1]["limit"]["orders_per_second"], clients[4]["state"]
        expect_equal("the controls", controls, (5000, "suspended"))
    expect_equal("the stream", rows, stream)

    index_directory = cluster.dir / "data/gateway-12050"
    gateway = Gateway(cluster, options=("--threads", 1, "--index-directory", index_directory))
    gateway.wait_until_healthy()
    expect_recorded_messages(gateway.order_port, "C0", "messages.json")
    if RELEASE != "0.3.0":
        expect_recorded_messages(gateway.feed_port, "FIRM", "drop-copy.json")

    def has_expired_lease() -> bool:
        records = read_log_records(cluster, "--from", orders[-1]["slot"], *generation)
        return any(record.get("cause") == "lease_expired" for record in records)

    if not wait_until(has_expired_lease, 30):
        fail_test("expected the lease of the engine's session to expire")

    snapshot_path = stage / "engine-snapshot"
    book_path = snapshot_path if RELEASE == "0.3.0" else stage / "engine-summary.json"
    book = json.loads(book_path.read_text().splitlines()[0])
    output = run_checked(cluster, "submit", "--client", 1, input="SELL 1 50\nBUY 1 50\n")
    last_slot = json.loads(output.splitlines()[-1])["slot"]
    engine = cluster.popen(
        [BIN / "matching-engine", "--cluster", cluster.dir, "--snapshot", snapshot_path,
         "--client", 5, "--last-slot", last_slot],
        stdout=PIPE,
    )
    summary = json.loads(engine.communicate(timeout=60)[0].splitlines()[-1])
    actual = summary["first_slot"], summary["trade_count"]
    expected = book["last_slot"] + 1, book["trade_count"] + 1
    finish(actual == expected, f"expected the first slot and trade count {expected}; got {actual}")
