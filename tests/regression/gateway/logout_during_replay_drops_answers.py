"""GW8, GW12: before it closes, the gateway must answer the orders that precede a logout.

A gateway without keys/subscriber.key replays ORDER_COUNT answers from the replicas. Directly after
Login Accepted, the member sends one order and a Logout Request. With --control it sends the logout
after the order's answer.
"""
import shutil

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 200_000

with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, 500, client=1, timeout=60)[0] != 0:
        fail_setup("the first orders did not commit")
    directory = cluster.root / "gateway"
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data", "subscriber.key"))
    write_logins(directory, {1: "answers"})
    member = Gateway(cluster, directory=directory).log_in(1, sequence_number=1)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    member.send_orders(["BUY 1 100"])
    if IS_CONTROL:
        member.wait_for_messages(ORDER_COUNT + 1, timeout=90)
    member.log_out(timeout=90)
    if not wait_until(lambda: cluster.status().get("last_slot") == ORDER_COUNT + 1, 5):
        fail_setup("the member's order did not commit")
    finish(
        len(member.messages) == ORDER_COUNT + 1,
        f"expected {ORDER_COUNT + 1} answers; got {len(member.messages)}: "
        f"{member.describe_state()}",
    )
