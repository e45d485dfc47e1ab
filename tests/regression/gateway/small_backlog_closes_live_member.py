"""A live member with far fewer than 65,536 waiting orders must stay connected in an outage.

Three memory nodes pause for 50 s. The member sends heartbeats, and 500 orders of 100 bytes a second
for the first 16 s, so 8,000 orders wait. With --control it sends those orders at once.
"""
import signal
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_close_causes, write_logins
from verdict import IS_CONTROL, fail_setup, finish

BURST_COUNT, BURST_ORDER_COUNT, BURST_INTERVAL_SECONDS = 160, 50, 0.1
ORDER_COUNT = BURST_COUNT * BURST_ORDER_COUNT
OUTAGE_SECONDS = 50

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
    start_time = time.monotonic()
    for _ in range(BURST_COUNT):
        member.send_orders(["order".ljust(100, "x")] * BURST_ORDER_COUNT)
        time.sleep(0 if IS_CONTROL else BURST_INTERVAL_SECONDS)
    time.sleep(start_time + OUTAGE_SECONDS - time.monotonic())
    print("orders that the gateway has taken:", gateway.get_metric("gateway_orders_total"))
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
