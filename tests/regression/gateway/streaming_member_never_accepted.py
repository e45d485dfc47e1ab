"""GW5, GW11: a healthy gateway must accept a login that is followed by less than 16 MiB of orders.

The member does not wait for Login Accepted, and writes 600 orders of 64 bytes together with its
login, then 3,000 a second. With --control it continues with 1,000 a second.
"""
import time
from collections.abc import Iterable

from cluster_harness import Cluster
from gateway_support import Gateway, Member, write_logins
from verdict import IS_CONTROL, expect_failure, finish

expect_failure(is_timing_dependent=True)

ORDERS_PER_SECOND = 1000 if IS_CONTROL else 3000


class PipeliningMember(Member):
    def send_packets(self, packets: Iterable[bytes]) -> bool:
        packets = list(packets)
        is_login = bool(packets) and packets[0].startswith(b"L")
        return super().send_packets(packets + [b"U" + b"x" * 64] * (600 if is_login else 0))


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    gateway.log_in(1).log_out()
    member = PipeliningMember(gateway.order_port, "C1", login_timeout=0)
    start_time, sent_count = time.monotonic(), 0
    while not member.login_event.is_set() and time.monotonic() < start_time + 10:
        order_count = int((time.monotonic() - start_time) * ORDERS_PER_SECOND) - sent_count
        member.send_orders(["x" * 64] * order_count)
        sent_count += order_count
        time.sleep(0.001)
    finish(
        member.is_accepted,
        f"expected Login Accepted; got {member.describe_state()} after "
        f"{time.monotonic() - start_time:.2f} s and {(600 + sent_count) * 67} bytes of orders",
    )
