"""With `messages.first_slot` beyond the log's end, a `combined` member must get its answers or be
refused (GW6, GW3).

The member follows "Continuing exactly once" after one reconnection. `--control` sets `first_slot`
to the next slot.
"""
from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, finish

ORDERS = [f"BUY 1 100 token-{n}" for n in range(5)]

with Cluster() as cluster:
    cluster.start_all()
    cluster.submit(900)
    write_logins(cluster.dir, {1: "combined"}, engines=[9], first_slot=901 if IS_CONTROL else 1000)
    gateway = Gateway(cluster)
    wait_until(lambda: gateway.get_health()[0] == 200, 5)
    for _ in range(2):
        member = gateway.log_in(1)
        if member.first_number is None:
            finish(True, f"expected answers or a refusal, got {member.describe_state()}")
        missing_orders = ORDERS[member.first_number - 1:]
        member.send_orders(missing_orders)
        member.wait_for_messages(len(missing_orders), timeout=3)
        print(
            f"{member.describe_state()}, sent {len(missing_orders)} orders, got "
            f"{len(member.messages)} answers"
        )
        member.close_connection()
    order_count = sum(
        "slot" in record and record["client"] == 1 for record in read_log_records(cluster)
    )
    finish(
        order_count == len(ORDERS),
        f"expected {len(ORDERS)} orders in the log, got {order_count}; /health "
        f"{gateway.get_health()}",
    )
