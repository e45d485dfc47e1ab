"""CO1, GW12: a replay of removed history must end, and block no other, while two nodes hang.

The gateway has no index, and the replicas have restarted, so their caches are empty. Retention has
removed the orders of client 1, and not those of client 2. With --control no memory node hangs.
"""
import signal
import time

from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from gateway_support import Gateway, write_logins
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, finish

ORDER_COUNT = 100
ORDERS = "BUY 1 100\n" * ORDER_COUNT

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input=ORDERS)
    wait_for_removal(cluster)
    run_checked(cluster, "submit", "--client", 2, input=ORDERS)
    wait_for_checkpoint(cluster)
    for index in range(5):
        cluster.kill("replica", index)
    cluster.start_all()
    (cluster.dir / "keys/subscriber.key").unlink()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    for index in range(0 if IS_CONTROL else 2):
        cluster.nodes["memory", index].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    first_member, second_member = (gateway.log_in(client, sequence_number=1) for client in (1, 2))
    wait_until(lambda: first_member.is_closed and len(second_member.messages) == ORDER_COUNT, 5)
    finish(
        "retention" in str(first_member.debug_texts) and len(second_member.messages) == ORDER_COUNT,
        f"expected the retention error and {ORDER_COUNT} answers; after "
        f"{time.monotonic() - start_time:.1f} s got {first_member.describe_state()} and "
        f"{len(second_member.messages)} answers",
    )
