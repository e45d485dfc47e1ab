"""W9: a hung member's session must close after its heartbeat timeout, also behind a backlog.

The member has a heartbeat timeout of 3 s and a limit of 100 orders/s. It sends 90,000 orders, and
then no packet. With --control it sends 60,000, which is below the limit of 65,536 pending orders.
"""
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDER_COUNT = 60_000 if IS_CONTROL else 90_000
MAX_CLOSE_SECONDS = 15

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    run_admin(cluster, "set-limit", "--client", 1, "--orders-per-second", 100)
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1, heartbeat_timeout_ms=3000)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    member.is_sending_heartbeats = False
    member.send_orders(f"order-{number}".ljust(32, "x") for number in range(ORDER_COUNT))
    start_time = time.monotonic()
    wait_until(lambda: member.is_closed, 100)
    close_seconds = (member.close_time or time.monotonic()) - start_time
    time.sleep(1)
    finish(
        close_seconds <= MAX_CLOSE_SECONDS,
        f"expected a close within {MAX_CLOSE_SECONDS} s of the last packet; got "
        f"{close_seconds:.1f} s, {len(member.messages)} committed orders and the closes "
        f"{read_close_causes(cluster).get(1, [])}",
        is_within_ceiling=close_seconds < 60,
    )
