"""A suspension must answer the member's committed orders, also during a replay from the replicas.

A gateway without an index replays 100,000 answers. The member's new order commits meanwhile, and
the operator suspends the account. With --control the suspension follows the replay.
"""
from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 100_000

with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, 500, client=1, timeout=60)[0] != 0:
        fail_setup("the first orders did not commit")
    (cluster.dir / "keys/subscriber.key").unlink()
    write_logins(cluster.dir, {1: "answers"})
    member = Gateway(cluster).log_in(1, sequence_number=1)
    member.send_orders(["BUY 1 100"])
    if not wait_until(lambda: cluster.status()["last_slot"] > ORDER_COUNT, 30):
        fail_setup(f"the new order did not commit: {member.describe_state()}")
    if IS_CONTROL:
        member.wait_for_messages(ORDER_COUNT + 1, 90)
    elif member.messages:
        fail_setup("the replay ended before the suspension")
    run_admin(cluster, "suspend-client", "--client", 1)
    wait_until(lambda: member.is_closed, 90)
    finish(
        ORDER_COUNT + 1 in member.messages,
        f"expected {ORDER_COUNT + 1} answers; got {len(member.messages)}, and a member that is "
        f"{member.describe_state()}",
    )
