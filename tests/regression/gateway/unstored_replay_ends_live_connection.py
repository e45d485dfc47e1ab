"""A login that the index cannot serve must end no connection (gateway.md#continuing-exactly-once,
GW5).

The index has reached its size limit, and a second login requests message 1. `--control` names a
wrong session instead. It needs about 2.5 GB of disk.
"""
import time

from cluster_harness import Cluster, wait_until
from fenceline import Client
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    run_admin(cluster, "set-retention", "--max-bytes", "200MB", "--force")
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster, options=("--threads", 1, "--max-index-gigabytes", 1))
    gateway.wait_until_healthy()
    with Client(cluster.dir, 9, max_pending_orders=500) as client:
        for index in range(75_000):
            client.submit_message(1, b"x" * 8000)
            if index % 2000 == 0:
                client.flush()
                wait_until(lambda: (gateway.get_metric("gateway_index_slot") or 0) > index, 30)
        client.flush()
    time.sleep(7)
    gateway.wait_until_healthy()
    closed_count = rejected_count = 0
    for _ in range(20):
        live_member = gateway.log_in(1)
        second_member = gateway.log_in(1, 1, session_name="0123456789" if IS_CONTROL else "")
        time.sleep(0.5)
        if not live_member.is_accepted or second_member.messages:
            fail_setup(
                f"the logins were {live_member.describe_state()} and "
                f"{second_member.describe_state()}"
            )
        closed_count += live_member.is_closed
        rejected_count += live_member.is_closed and second_member.rejection is not None
    finish(
        closed_count == 0,
        f"expected 20 logins that the index cannot serve to end no connection, got {closed_count} "
        f"ended, {rejected_count} of them by a rejected login",
    )
