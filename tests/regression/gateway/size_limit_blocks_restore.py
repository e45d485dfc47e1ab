"""O5: after a restore, a member with messages must be able to log in, also with a full index.

The backup lacks slot 1, which retention has removed. Since then, the gateway's limit of 1 GB has
deleted messages that are newer than the backup. With --control the limit is 2 GB.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from fenceline import Client
from gateway_support import Gateway, Member, fill_log, run_admin, write_logins
from site_restore import restore_cluster
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ENGINE_ID = 9
# The index holds each message twice, so these take 1.2 GB.
BURST_COUNT, BURST_MESSAGE_COUNT, MESSAGE_BYTES = 25, 3000, 8000

expect_failure()


def wait_for_index() -> None:
    last_slot = cluster.status()["last_slot"]
    if not wait_until(lambda: gateway.get_metric("gateway_index_slot") == last_slot, 60):
        fail_setup(f"the index did not reach slot {last_slot}: {gateway.read_log()[-300:]}")


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "messages"}, engines=[ENGINE_ID])
    options = ("--threads", 1, "--max-index-gigabytes", 2 if IS_CONTROL else 1)
    gateway = Gateway(cluster, options=options)
    gateway.wait_until_healthy(60)
    fill_log(cluster, removed_slot=0)
    wait_for_index()
    run_admin(cluster, "set-retention", "--max-bytes", 16 << 20, "--force")
    if not wait_until(lambda: cluster.status()["first_slot"] > 100, 60):
        fail_setup("retention did not remove slot 100")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    run_admin(cluster, "set-retention", "--max-bytes", 128 << 20, "--force")
    with Client(cluster.dir, ENGINE_ID, timeout=60) as engine:
        for _ in range(BURST_COUNT):
            for _ in range(BURST_MESSAGE_COUNT):
                engine.submit_message(1, b"x" * MESSAGE_BYTES)
            engine.flush()
            wait_for_index()
    time.sleep(6)
    if not gateway.log_in(1).is_accepted:
        fail_setup("the login before the restore was rejected")
    restore_cluster(cluster, cluster.root / "backup")
    attempts: list[Member] = []

    def is_login_accepted() -> bool:
        attempts.append(gateway.log_in(1))
        return attempts[-1].is_accepted

    wait_until(is_login_accepted, 30)
    print([line[28:] for line in gateway.read_log().splitlines() if "truncate" in line])
    finish(
        attempts[-1].first_number == 1,
        f"expected Login Accepted at 1 within 30 s; got {attempts[-1].describe_state()}",
        is_within_ceiling=not attempts[-1].is_accepted and cluster.submit(timeout=30)[0] == 0,
    )
