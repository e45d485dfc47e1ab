"""GW4: 1 s after a Logout Request, the orders that are not in flight, beyond 256 KiB, are dropped.

Three memory nodes pause for 12 s. The member sends 1,000 orders of 200 bytes a second for the first
6 s, and then logs out. With --control it sends the same orders at once, and logs out after the same
6 s.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

BURST_COUNT, BURST_ORDER_COUNT, BURST_INTERVAL_SECONDS = 60, 100, 0.1
ORDER_BYTES = 200
# The documented 256 KiB, and one more entry of 32 KiB.
MAX_COMMITTED_COUNT = (256 + 32) * 1024 // ORDER_BYTES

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
    for _ in range(BURST_COUNT):
        member.send_orders(["order".ljust(ORDER_BYTES, "x")] * BURST_ORDER_COUNT)
        time.sleep(0 if IS_CONTROL else BURST_INTERVAL_SECONDS)
    time.sleep(BURST_COUNT * BURST_INTERVAL_SECONDS if IS_CONTROL else 0)
    member.is_sending_heartbeats = False
    member.send_packets([b"O"])
    time.sleep(6)
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    if not wait_until(lambda: member.is_closed, 60):
        fail_setup("the connection did not close")
    time.sleep(2)
    records = read_log_records(cluster)
    committed_count = sum("slot" in record for record in records)
    finish(
        committed_count <= MAX_COMMITTED_COUNT,
        f"expected at most {MAX_COMMITTED_COUNT} of {BURST_COUNT * BURST_ORDER_COUNT} orders to "
        f"commit 6 s after the Logout Request; got {committed_count}, and the last record "
        f"{records[-1]}",
    )
