"""W9: a live member whose orders wait out an outage must keep its connection and its session.

Three memory nodes pause for 36 s while the member has 76,000 unanswered orders and sends
heartbeats. With --control it has 60,000, which is below the gateway's limit of 65,536 pending
orders.
"""
import signal
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_close_causes, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 60_000 if IS_CONTROL else 76_000
OUTAGE_SECONDS = 36

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    paused_nodes = [cluster.nodes["memory", index] for index in range(3)]
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    member.send_orders(f"order-{number}".ljust(32, "x") for number in range(ORDER_COUNT))
    time.sleep(OUTAGE_SECONDS)
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    member.wait_for_messages(ORDER_COUNT, 30)
    time.sleep(5)
    causes = read_close_causes(cluster).get(1, [])
    finish(
        len(member.messages) == ORDER_COUNT and not causes,
        f"expected {ORDER_COUNT} answers and no close; got {len(member.messages)} answers, "
        f"the closes {causes} and a member that is {member.describe_state()}",
    )
