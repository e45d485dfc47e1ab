"""GW4: 1 s after SIGHUP has removed a login, its orders that are not in flight are dropped.

The member has a limit of 100 orders/s, and sends orders for 100 s at once. With --control the
reload removes another login, and the member's orders keep committing.
"""
import signal

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10_000

with Cluster() as cluster:
    cluster.start_all()
    run_admin(cluster, "set-limit", "--client", 1, "--orders-per-second", 100)
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    member.send_orders(["BUY 1 100"] * ORDER_COUNT)
    if not wait_until(lambda: gateway.get_metric("gateway_orders_total") == ORDER_COUNT, 30):
        fail_setup(f"the gateway did not take the orders: {member.describe_state()}")
    write_logins(cluster.dir, {1 if IS_CONTROL else 2: "answers"})
    gateway.process.send_signal(signal.SIGHUP)
    if not wait_until(lambda: "reloaded" in gateway.read_log(), 30):
        fail_setup("the gateway did not reload its logins")
    if IS_CONTROL:
        has_answers = member.wait_for_messages(len(member.messages) + 300, 60)
        finish(has_answers, f"expected 300 more answers; got {member.describe_state()}")
    wait_until(lambda: member.is_closed and read_close_causes(cluster), 40)
    causes = read_close_causes(cluster)
    committed_count = cluster.status()["last_slot"]
    finish(
        causes == {1: ["login_removed"]} and len(member.messages) == committed_count < ORDER_COUNT,
        f"expected a close within 40 s, and an answer to each committed order; got {causes}, "
        f"{committed_count} committed orders and {len(member.messages)} answers",
    )
