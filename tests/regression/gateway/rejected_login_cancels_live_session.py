"""A login that is rejected for a wrong session name must not end the account's live connection
(GW5, GW11).

`--control` uses a wrong name that is not hexadecimal.
"""
import time

from cluster_harness import Cluster
from gateway_support import Gateway, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[1], engines=[9])
    start_engine(cluster, 9)
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    reports, member = gateway.log_in_to_feed(1), gateway.log_in(1)
    member.send_orders(["BUY 1 100"])
    member.wait_for_messages(1)
    # The name of the account's feed login is a valid name, but of another stream.
    second_member = gateway.log_in(
        1, session_name="OTHERSITE" if IS_CONTROL else reports.session_name
    )
    if second_member.rejection != "S":
        fail_setup(f"the second login is {second_member.describe_state()}")
    time.sleep(2)
    finish(
        not member.is_closed,
        f"expected the live connection to survive a rejected login, got {member.describe_state()} "
        f"and the reports {list(reports.messages.values())}",
    )
