"""After a restore, the feed port must reject an abandoned position of a `client` login with a blank
session name (GW9, RD10).

`--control` resumes with the session name of the last Login Accepted.
"""
import shutil
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, Member, run_admin, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, finish


def trade_with_seller(seller: Member, reports: Member, quantity: int, order_count: int) -> None:
    expected_count = len(reports.messages) + order_count
    seller.send_orders([f"SELL {quantity} 100"] * order_count)
    if not reports.wait_for_messages(expected_count):
        fail_setup(f"got {len(reports.messages)} of {expected_count} reports")


def start_trading(gateway: Gateway) -> tuple[Member, Member, Member]:
    reports, buyer, seller = gateway.log_in_to_feed(1), gateway.log_in(1), gateway.log_in(2)
    buyer.send_orders(["BUY 1000 100"])
    buyer.wait_for_messages(1)
    return reports, buyer, seller


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"}, feeds=[None, 1], engines=[9])
    engine = start_engine(cluster, 9)
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    reports, buyer, seller = start_trading(gateway)
    trade_with_seller(seller, reports, quantity=1, order_count=2)
    if cluster.run("backup", "--output", cluster.root / "backup")[0] != 0:
        fail_setup("the backup failed")
    trade_with_seller(seller, reports, quantity=2, order_count=3)

    engine.kill()
    for node in range(5):
        cluster.kill("memory", node)
    for node in range(5):
        shutil.rmtree(cluster.dir / "data" / f"memory-{node}")
        if cluster.run("restore", "--id", node, "--input", cluster.root / "backup")[0] != 0:
            fail_setup("the restore failed")
        cluster.start("memory", node)
    wait_until(lambda: cluster.states().count("waiting") == 5, 10)
    run_admin(cluster, "accept-loss")
    start_engine(cluster, 9)
    wait_until(lambda: reports.is_closed, 10)
    time.sleep(2)
    gateway.wait_until_healthy()
    new_reports, buyer, seller = start_trading(gateway)
    trade_with_seller(seller, new_reports, quantity=3, order_count=5)

    resumed = gateway.log_in_to_feed(
        1, reports.next_number, session_name=reports.session_name if IS_CONTROL else ""
    )
    replay = gateway.log_in_to_feed(1, 1)
    time.sleep(1)
    print(
        "the member's stream:",
        [text.decode() for text in (reports.messages | resumed.messages).values()],
    )
    print("the log's stream:   ", [text.decode() for text in replay.messages.values()])
    finish(
        resumed.rejection == "S",
        f"expected Login Rejected S at the abandoned position {reports.next_number}, got "
        f"{resumed.describe_state()}",
    )
