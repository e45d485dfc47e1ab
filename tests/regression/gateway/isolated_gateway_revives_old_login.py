"""After a newer login, no order of the account's earlier connection may commit, on any gateway
(GW5, GW6).

Gateway 0 loses its network for 2 s, just after a login with 3 orders has reached it. The member
closes that socket, logs in on gateway 1 and resends as documented. `--control` lets the member's
FIN reach gateway 0. All faults stay in a private network namespace.
"""
import collections
import os
import subprocess
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

GATEWAY_GROUP_ID = 4321
ORDERS = ["BUY 1 100", "BUY 2 100", "BUY 3 100"]


def run_nft(commands: str) -> None:
    if subprocess.run(["nft", "-f", "-"], input=commands + "\n", text=True).returncode != 0:
        fail_setup("nft did not load the rules")


run_nft(
    "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
    f"ct direction original meta skgid {GATEWAY_GROUP_ID} ct mark set 1\n}}\n"
    "chain input {\ntype filter hook input priority 0;\n}\n}"
)
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    os.setgid(GATEWAY_GROUP_ID)
    isolated_gateway = Gateway(cluster, 0)
    os.setgid(0)
    other_gateway = Gateway(cluster, 1)
    isolated_gateway.wait_until_healthy()
    other_gateway.wait_until_healthy()

    # The two steps place the start of the outage between the login's arrival and its session's
    # opening.
    run_nft("add rule inet faults input ct mark 1 drop")
    old_connection = isolated_gateway.log_in(1, login_timeout=0)
    old_connection.send_orders(ORDERS)
    if not IS_CONTROL:
        run_nft(
            "\n".join(
                f"add rule inet faults input tcp {field} {isolated_gateway.order_port} drop"
                for field in ("sport", "dport")
            )
        )
    time.sleep(0.5)
    old_connection.close_connection()
    heal_time = time.monotonic() + 1.8

    new_connection = other_gateway.log_in(1)
    if new_connection.first_number != 1:
        fail_setup(f"expected Login Accepted at 1, got {new_connection.describe_state()}")
    new_connection.send_orders(ORDERS)
    if not new_connection.wait_for_messages(len(ORDERS)) or time.monotonic() > heal_time:
        fail_setup("the resent orders were not answered during the outage")
    time.sleep(max(0, heal_time - time.monotonic()))
    run_nft("flush chain inet faults input")
    time.sleep(5)

    order_counts = collections.Counter(
        record["payload"] for record in read_log_records(cluster) if "slot" in record
    )
    if order_counts != collections.Counter(ORDERS):
        fail_test(f"expected each order once, got {dict(order_counts)}")
    finish(
        not new_connection.is_closed,
        f"expected the newer connection open, got {new_connection.describe_state()}",
    )
