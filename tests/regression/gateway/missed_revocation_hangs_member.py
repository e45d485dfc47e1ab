"""The gateway must close a connection whose key is replaced or revoked, and send the cause (GW12,
CO1).

The member's ingress hangs while the operator replaces the member's key, and is restarted 3 s later.
`--control` restarts it first.
"""
import signal
import time

from cluster_harness import LIGHT, Cluster, wait_until
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

CLOSE_TIMEOUT = 60
# With spread clients, the ingress of client 3 is replica 3.
CLIENT_ID = INGRESS_ID = 3

with Cluster(tuning={**LIGHT, "leader_ingress_commit_time_us": 0}) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", CLIENT_ID: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    renewer, member = gateway.log_in(1), gateway.log_in(CLIENT_ID)
    member.send_orders(["BUY 1 100"])
    if not member.wait_for_messages(1):
        fail_setup("the first order got no answer")
    time.sleep(3)

    cluster.nodes["replica", INGRESS_ID].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        run_admin(cluster, "add-client", "--client", CLIENT_ID, "--replace-key")
    time.sleep(3)
    cluster.kill("replica", INGRESS_ID)
    cluster.start_all()
    if IS_CONTROL:
        run_admin(cluster, "add-client", "--client", CLIENT_ID, "--replace-key")

    member.send_orders(["BUY 2 100"])
    wait_seconds = wait_until(lambda: member.is_closed, CLOSE_TIMEOUT)
    renewer.send_orders(["SELL 1 200"])
    if not renewer.wait_for_messages(1) or not gateway.log_in(CLIENT_ID).is_accepted:
        fail_setup("the other member cannot trade, or a login with the new key fails")
    finish(
        wait_seconds is not None,
        f"expected a Debug packet and a close, got after {wait_seconds or CLOSE_TIMEOUT} s: "
        f"{member.describe_state()}, {len(member.messages)} of 2 orders answered, /health "
        f"{gateway.get_health()[0]}",
    )
