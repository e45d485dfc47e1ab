"""The history, lease, gateway index and engine snapshot of release 0.3.0 must open whole.

Retention has removed the slots behind the index's messages and the snapshot's trades, so neither
can have been rebuilt.
"""
import json
import re

from cluster_harness import BIN, PIPE, run_checked, wait_until
from gateway_support import Gateway, read_log_records
from release_fixture import ReleaseCluster
from verdict import fail_test, finish


def expect_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        fail_test(f"expected {subject} {str(expected)[:400]}; got {str(actual)[:400]}")


with ReleaseCluster() as cluster:
    stage = cluster.stage_directory
    stream = (stage / "stream").read_text()
    orders = [json.loads(line) for line in stream.splitlines()]
    generation = ("--generation", orders[0]["generation"])
    cluster.start_all()
    status = cluster.status()
    expect_equal("the first slot", status["first_slot"], orders[0]["slot"])
    expect_equal("the retention rule", status["retention"]["max_bytes"], 10**9)
    arguments = ("--from", orders[0]["slot"], *generation, "--no-follow", "--json")
    # Release 0.3.0 printed no order numbers.
    rows = re.sub(r'"order_number": \d+, ', "", run_checked(cluster, "tail", *arguments))
    expect_equal("the stream", rows, stream)

    session_name, messages = json.loads((stage / "messages.json").read_text())
    index_directory = cluster.dir / "data/gateway-12050"
    gateway = Gateway(cluster, options=("--threads", 1, "--index-directory", index_directory))
    gateway.wait_until_healthy()
    member = gateway.log_in(0, 1, session_name=session_name)
    member.wait_for_messages(len(messages))
    expect_equal("the messages", [message.hex() for message in member.messages.values()], messages)
    member.log_out()

    def has_expired_lease() -> bool:
        records = read_log_records(cluster, "--from", orders[-1]["slot"], *generation)
        return any(record.get("cause") == "lease_expired" for record in records)

    if not wait_until(has_expired_lease, 30):
        fail_test("expected the lease of the engine's session to expire")

    snapshot_path = stage / "engine-snapshot"
    book = json.loads(snapshot_path.read_text().splitlines()[0])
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
