"""GW11: a gateway must keep its index while the only mirror that has its next slot is down.

Mirror 0 keeps 16 MiB, and mirror 1 and the memory nodes keep everything. Mirror 1 is down for 8 s
when the gateway starts again. With --control it runs.
"""
import time

from cluster_harness import SMALL, Cluster, wait_until
from fenceline import Client
from gateway_support import Gateway, Member, fill_log, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ENGINE_ID = 9

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    limit = ("--max-bytes", 16 << 20, "--force")
    run_admin(cluster, "add-mirror", "--id", 0, "--host", "127.0.0.1", *limit)
    run_admin(cluster, "add-mirror", "--id", 1, "--host", "127.0.0.1")
    for mirror_id in range(2):
        cluster.start("mirror", mirror_id)
    write_logins(cluster.dir, {1: "messages"}, engines=[ENGINE_ID])
    gateway = Gateway(cluster, options=("--threads", 1, "--source", "mirrors"))
    gateway.wait_until_healthy(60)
    with Client(cluster.dir, ENGINE_ID) as engine:
        engine.submit_message(1, b"fill")
    if not gateway.log_in(1, 1).wait_for_messages(1, 30):
        fail_setup("the member got no message")
    gateway.stop_process()
    fill_log(cluster, removed_slot=0)
    if not wait_until(lambda: cluster.status()["mirrors"][0].get("first_slot", 0) > 100, 60):
        fail_setup("mirror 0 has not removed slot 100")
    if not wait_until(lambda: cluster.status()["mirrors"][1]["state"] == "current", 60):
        fail_setup("mirror 1 is not current")

    if not IS_CONTROL:
        cluster.kill("mirror", 1)
    gateway.start_process()
    time.sleep(8)
    if not IS_CONTROL:
        cluster.start("mirror", 1)
    time.sleep(5)
    gateway.stop_process()
    gateway.start_process()
    attempts: list[Member] = []

    def is_login_accepted() -> bool:
        attempts.append(gateway.log_in(1, 1))
        return attempts[-1].is_accepted and attempts[-1].wait_for_messages(1)

    wait_until(is_login_accepted, 20)
    status = cluster.status()
    finish(
        attempts[-1].messages == {1: b"fill"},
        f"expected the message 'fill'; got {attempts[-1].describe_state()}, although the memory "
        f"nodes start at slot {status['first_slot']} and mirror 1 at slot "
        f"{status['mirrors'][1].get('first_slot')}",
    )
