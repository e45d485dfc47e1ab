"""O5: a member with messages must be able to log in after retention has passed the gateway's index.

The only gateway is stopped while retention removes the slots after its index. None of those slots
holds an engine message. With --control there is no retention rule.
"""
from cluster_harness import SMALL, Cluster, wait_until
from fenceline import Client
from gateway_support import Gateway, Member, fill_log, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ENGINE_ID = 9

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[ENGINE_ID])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    with Client(cluster.dir, ENGINE_ID) as engine:
        engine.submit_message(1, b"fill")
    member = gateway.log_in(1, 1)
    if not member.wait_for_messages(1, 30):
        fail_setup(member.describe_state())
    gateway.stop_process()
    fill_log(cluster, removed_slot=0 if IS_CONTROL else 100)
    gateway.start_process()
    attempts: list[Member] = []

    def is_login_accepted() -> bool:
        attempts.append(gateway.log_in(1))
        return attempts[-1].is_accepted

    wait_until(is_login_accepted, 20)
    finish(
        attempts[-1].is_accepted,
        f"expected Login Accepted within 20 s; got {attempts[-1].describe_state()} and health "
        f"{gateway.get_health()}",
        is_within_ceiling=gateway.get_health()[0] == 503,
    )
