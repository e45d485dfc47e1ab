"""A login that a gateway rejects because its index cannot serve it must end no connection.

A member rests an order through one gateway, and stays connected while retention removes that order.
Its login on a gateway that was added since then is rejected. With --control that gateway has run
from the start, and the member only tests it with a wrong session name.
"""
import time

from cluster_harness import SMALL, Cluster, wait_until
from gateway_support import Gateway, fill_log, read_log_records, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster, 0)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    # Checkpoints keep only a last entry of up to 256 bytes.
    member.send_orders(["order".ljust(300, "x")])
    if not member.wait_for_messages(1, 30):
        fail_setup(member.describe_state())
    fill_log(cluster, removed_slot=100)
    new_gateway = Gateway(cluster, 1)
    new_gateway.wait_until_healthy(60)
    last_slot = cluster.status()["last_slot"]

    login = new_gateway.log_in(1, session_name="0123456789" if IS_CONTROL else "")
    wait_until(lambda: member.is_closed, 3)
    time.sleep(1)
    records = read_log_records(cluster, "--from", last_slot)
    causes = [row["cause"] for row in records if row["client"] == 1 and row.get("cause")]
    finish(
        login.is_accepted or not (member.is_closed or causes),
        f"expected an accepted login, or an open first connection; got a login that is "
        f"{login.describe_state()}, a first connection that is {member.describe_state()} and the "
        f"closes {causes}",
        # The session of the rejected login closes too.
        is_within_ceiling=causes in ([], ["superseded"], ["superseded", "gateway_error"]),
    )
