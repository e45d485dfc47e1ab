"""At an invalid packet the gateway must answer the earlier, valid orders before it closes (GW12).

Three memory nodes are paused for 3 s, while a member sends 10 valid orders and then an empty one.
`--control` omits the empty order.
"""
import signal
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    for node_id in range(3):
        cluster.nodes["memory", node_id].send_signal(signal.SIGSTOP)
    time.sleep(1.6)
    member.send_orders(
        [f"BUY {index + 1} 100" for index in range(ORDER_COUNT)] + ([] if IS_CONTROL else [""])
    )
    time.sleep(1.4)
    for node_id in range(3):
        cluster.nodes["memory", node_id].send_signal(signal.SIGCONT)
    member.wait_for_messages(ORDER_COUNT)
    logged_count = sum("slot" in record for record in read_log_records(cluster))
    finish(
        len(member.messages) == ORDER_COUNT,
        f"expected {ORDER_COUNT} answers, got {len(member.messages)}, with {logged_count} orders "
        f"in the log; {member.describe_state()}",
    )
