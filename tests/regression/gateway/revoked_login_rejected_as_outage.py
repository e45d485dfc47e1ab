"""A login with a revoked key must get Login Rejected A, also with one replica down (GW11).

`--control` keeps all replicas running.
"""
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

REVOKED_CLIENTS = range(1, 16)

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in range(16)})
    gateway = Gateway(cluster)
    for client in REVOKED_CLIENTS:
        run_admin(cluster, "revoke-client", "--client", client)
    if not IS_CONTROL:
        cluster.kill("replica", 3)
    time.sleep(1)
    gateway.wait_until_healthy()
    trader = gateway.log_in(0)
    members = [gateway.log_in(client, login_timeout=0) for client in REVOKED_CLIENTS]
    wait_until(lambda: all(member.is_closed for member in members), 10)
    trader.send_orders(["BUY 1 1"])
    if not trader.wait_for_messages(1):
        fail_setup("the valid account cannot trade")
    wrong_states = [member.describe_state() for member in members if member.rejection != "A"]
    finish(
        not wrong_states,
        f"expected A for all {len(members)} revoked accounts, got {len(wrong_states)} other "
        f"answers: {wrong_states[:1]}",
    )
