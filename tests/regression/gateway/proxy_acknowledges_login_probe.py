"""GW5, GW6: an abandoned login behind a proxy must not end its successor or commit its orders.

Gateway 0 is behind a TCP proxy on its own host, as for TLS. That host loses its network with a
login and 3 orders pending. The member closes the socket, logs in on gateway 1 and resends. The
cluster's network returns 2 s before the member's. --control omits the proxy.
"""
import collections
import os
import time

from cluster_harness import Cluster
from gateway_support import Gateway, Member, read_log_records, write_logins
from link_proxy import LinkProxy
from namespace_cluster import run_shell
from verdict import IS_CONTROL, fail_setup, finish

GATEWAY_GROUP_ID = 4321
ORDERS = ["BUY 1 100", "BUY 2 100", "BUY 3 100"]

run_shell(
    "nft -f -",
    "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
    f"ct direction original meta skgid {GATEWAY_GROUP_ID} ct mark set 1\n}}\n"
    "chain input {\ntype filter hook input priority 0;\n}\n}\n",
)
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    os.setgid(GATEWAY_GROUP_ID)
    faulty_gateway = Gateway(cluster, 0)
    os.setgid(0)
    other_gateway = Gateway(cluster, 1)
    faulty_gateway.wait_until_healthy()
    other_gateway.wait_until_healthy()
    public_port = faulty_gateway.order_port
    if not IS_CONTROL:
        public_port = cluster.base + 90
        LinkProxy(public_port, faulty_gateway.order_port)

    # The two nft steps start the cut between the login's arrival and its session's opening.
    run_shell("nft add rule inet faults input ct mark 1 drop")
    old_connection = Member(public_port, "C1", login_timeout=0)
    old_connection.send_orders(ORDERS)
    time.sleep(0.2)
    for field in ("sport", "dport"):
        run_shell(f"nft add rule inet faults input tcp {field} {public_port} drop")
    time.sleep(0.3)
    old_connection.close_connection()
    repair_time = time.monotonic() + 1.8

    new_connection = other_gateway.log_in(1)
    if new_connection.first_number != 1:
        fail_setup(f"expected Login Accepted at 1, got {new_connection.describe_state()}")
    new_connection.send_orders(ORDERS)
    if not new_connection.wait_for_messages(len(ORDERS)) or time.monotonic() > repair_time:
        fail_setup("the resent orders were not answered during the fault")
    time.sleep(max(0, repair_time - time.monotonic()))
    run_shell(
        "nft -f -",
        "flush chain inet faults input\n"
        f"add rule inet faults input tcp sport {public_port} drop\n"
        f"add rule inet faults input tcp dport {public_port} drop\n",
    )
    time.sleep(2)
    run_shell("nft flush chain inet faults input")
    time.sleep(5)

    order_counts = collections.Counter(
        record["payload"] for record in read_log_records(cluster) if "slot" in record
    )
    finish(
        order_counts == collections.Counter(ORDERS) and not new_connection.is_closed,
        f"expected each order once and an open newer connection; got {dict(order_counts)} and "
        f"{new_connection.describe_state()}",
    )
