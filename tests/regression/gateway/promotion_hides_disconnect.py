"""GW4, GW5: a member that is gone after a planned promotion must get a close with its cause.

An engine may ignore `new_generation`, because live sessions open again. Account 1 logs out during
the promotion's pause, the gateway of account 2 dies just before the promotion, and that of account
3 gets SIGTERM then. None returns. With --control all three leave after the promotion.
"""
import signal
import time

from cluster_harness import PIPE, Cluster, wait_until
from gateway_support import Gateway, read_close_causes, write_logins
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

EXPECTED_CAUSES = {1: "closed_by_client", 2: "lease_expired", 3: "gateway_shutdown"}

expect_failure(is_timing_dependent=True)

with Cluster() as cluster:
    cluster.start_all()
    site = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    site.start_all()
    write_logins(cluster.dir, dict.fromkeys(EXPECTED_CAUSES, "answers"))
    gateways = {client: Gateway(cluster, client) for client in EXPECTED_CAUSES}
    members = {client: gateway.log_in(client) for client, gateway in gateways.items()}
    for member in members.values():
        member.send_orders(["BUY 1 100"])
        if not member.wait_for_messages(1, 30):
            fail_setup(member.describe_state())

    if IS_CONTROL:
        site.promote()
        time.sleep(5)
    gateways[2].stop_process(signal.SIGKILL)
    gateways[3].stop_process()
    if not IS_CONTROL:
        promotion = cluster.spawn(*site.get_promote_arguments(), stdout=PIPE, stderr=PIPE)
        if not wait_until(lambda: "seal" in cluster.log("memory", 0), 60):
            fail_setup("the promotion did not seal memory node 0")
    members[1].log_out(30)
    if not IS_CONTROL and promotion.wait(60) != 0:
        fail_setup(f"promote failed: {promotion.communicate()}")
    time.sleep(25)
    causes = read_close_causes(cluster)
    finish(
        all(causes[client][-1] == cause for client, cause in EXPECTED_CAUSES.items()),
        f"expected the last causes {EXPECTED_CAUSES}; got {causes}",
        is_within_ceiling=all("new_generation" in causes[client] for client in EXPECTED_CAUSES),
    )
