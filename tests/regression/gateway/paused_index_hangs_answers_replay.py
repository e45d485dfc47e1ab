"""An `answers` member must get its answers or a close while a full disk pauses the index (GW15,
GW3).

The member has 5,000 earlier orders, logs in at sequence number 1, and sends 10 more. With
`--control`, the index's disk does not fill.
"""
import subprocess
import time

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

INDEX_DIRECTORY = "/dev/shm/index"
REPLAY_COUNT, NEW_ORDER_COUNT = 5000, 10
# At 12 bytes each, these exceed one update of 32 MiB.
OTHER_ORDER_COUNT = 3_000_000
ANSWER_TIMEOUT = 40

size_option = "size=256M" if IS_CONTROL else "size=512K"
subprocess.run(
    ["mount", "--mkdir", "-t", "tmpfs", "-o", size_option, "tmpfs", INDEX_DIRECTORY], check=True
)
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster, options=("--threads", 1, "--index-directory", INDEX_DIRECTORY))
    gateway.wait_until_healthy()
    for client, order_count in ((1, REPLAY_COUNT), (0, 100_000), (0, OTHER_ORDER_COUNT)):
        if cluster.submit(order_count, size=8, client=client, timeout=120)[0] != 0:
            fail_setup("the orders were not acknowledged")
        time.sleep(6)  # The index starts an update every 5 s.
    if not IS_CONTROL and "disk is full" not in gateway.read_log():
        fail_setup("the index did not fill its disk")
    last_slot = cluster.status()["last_slot"]
    member = gateway.log_in(1, 1)
    member.send_orders(["BUY 1 100"] * NEW_ORDER_COUNT)
    has_all_answers = member.wait_for_messages(REPLAY_COUNT + NEW_ORDER_COUNT, ANSWER_TIMEOUT)
    finish(
        has_all_answers or member.is_closed,
        f"expected {REPLAY_COUNT + NEW_ORDER_COUNT} answers or a close within {ANSWER_TIMEOUT} s, "
        f"got {len(member.messages)} on a connection that is {member.describe_state()}; "
        f"{cluster.status()['last_slot'] - last_slot} new orders committed; /health "
        f"{gateway.get_health()}",
    )
