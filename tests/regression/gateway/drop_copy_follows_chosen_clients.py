"""A drop copy has the orders, fills and session events of its clients, equally on all gateways.

One gateway has it from the start and is restarted after a session event. The other gets it by a
reload, after the trades.
"""
import signal

from cluster_harness import Cluster, run_checked, wait_until
from gateway_support import (
    Gateway,
    Member,
    add_drop_copy,
    decode_drop_copy,
    read_log_records,
    start_engine,
    write_logins,
)
from verdict import fail_setup, fail_test, finish

ENGINE = 9


def expect_messages(member: Member, expected: list[tuple[str, int, int, int, str]]) -> None:
    member.wait_for_messages(len(expected), 30)
    if (messages := decode_drop_copy(member)) != expected:
        fail_test(f"expected {expected}; got {messages}, {member.describe_state()}")


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"}, engines=[ENGINE])
    late_gateway = Gateway(cluster, 1)
    add_drop_copy(cluster.dir, "FIRM", [1, 3])
    gateway = Gateway(cluster, 0)
    gateway.wait_until_healthy(60)
    start_engine(cluster, ENGINE)
    live_copy = Member(gateway.feed_port, "FIRM", 1)
    buyer, seller = gateway.log_in(1), gateway.log_in(2)
    buyer.send_orders(["BUY 1 100"])
    buyer.wait_for_messages(1, 30)
    seller.send_orders(["SELL 1 100"])
    if not wait_until(lambda: cluster.status().get("last_slot") == 4, 30):
        fail_setup("the engine did not publish two fills")
    buyer.log_out()
    fill_slot = next(
        record["slot"]
        for record in read_log_records(cluster)
        if record.get("message", {}).get("recipient") == 1
    )
    expected_messages = [
        ("E", 1, 1, 1, "opened"),
        ("O", 1, 1, 1, "BUY 1 100"),
        ("M", fill_slot, 1, ENGINE, "FILL 1 1 100"),
        ("E", 5, 1, 1, "closed_by_client"),
    ]
    expect_messages(live_copy, expected_messages)

    gateway.stop_process()
    run_checked(cluster, "submit", "--client", 3, input="note\n")
    expected_messages += [
        ("E", 5, 3, 1, "opened"),
        ("O", 5, 3, 1, "note"),
        ("E", 6, 3, 1, "closed_by_client"),
    ]
    gateway.start_process()
    gateway.wait_until_healthy(60)
    resumed_copy = Member(gateway.feed_port, "FIRM", 5, live_copy.session_name)
    expect_messages(resumed_copy, expected_messages[4:])

    add_drop_copy(cluster.dir, "LATER", [1, 3], first_slot=5)
    late_gateway.process.send_signal(signal.SIGHUP)
    for username in ("FIRM", "LATER"):
        metric = f'gateway_drop_copy_ready{{feed="{username}"}}'
        if not wait_until(lambda: late_gateway.get_metric(metric), 30):
            fail_test(f"expected {metric} to be 1; got the log {late_gateway.read_log()[-300:]}")
    replay = Member(late_gateway.feed_port, "FIRM", 1, live_copy.session_name)
    expect_messages(replay, expected_messages)
    if replay.messages != live_copy.messages | resumed_copy.messages:
        fail_test(f"expected equal bytes on both gateways; got {replay.messages}")
    expect_messages(Member(late_gateway.feed_port, "LATER", 1), expected_messages[5:])
    foreign_copy = Member(late_gateway.feed_port, "LATER", 1, live_copy.session_name)
    finish(
        foreign_copy.rejection == "S",
        f"expected a rejection of another drop copy's session; got {foreign_copy.describe_state()}",
    )
