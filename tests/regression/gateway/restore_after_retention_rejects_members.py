"""After a restore, members with engine messages must be able to log in again.

Retention has removed slot 1, and the restore abandons slots that the gateway has indexed. The
ceiling is that raising `messages.first_slot` ends the rejections. --control sets no retention rule.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from gateway_support import Gateway, run_admin, write_logins
from site_restore import restore_cluster
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()


def wait_for_login(gateway: Gateway) -> bool:
    """Returns whether a login is accepted, before one is rejected for good."""
    results: list[bool] = []

    def has_result() -> bool:
        member = gateway.log_in(1)
        if member.is_accepted or "raise first_slot" in "".join(member.debug_texts):
            results.append(member.is_accepted)
        member.log_out()
        return bool(results)

    if wait_until(has_result, 60) is None:
        fail_setup(f"no login had a final answer: {gateway.read_log()[-500:]}")
    return results[0]


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "messages"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    cluster.submit(3000, 8000, timeout=60)
    # An accepted login shows that the index has caught up.
    if not wait_for_login(gateway):
        fail_setup("the login before retention was rejected")
    if not IS_CONTROL:
        run_admin(cluster, "set-retention", "--max-bytes", "12MB", "--force")
        if wait_until(lambda: (cluster.status().get("first_slot") or 0) > 1, 60) is None:
            fail_setup("retention did not remove slot 1")
    backup_path = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup_path)
    cluster.submit(10)
    if not wait_for_login(gateway):
        fail_setup("the login before the restore was rejected")
    gateway.stop_process()
    restore_cluster(cluster, backup_path)
    gateway.start_process()
    is_accepted = wait_for_login(gateway)

    gateway.stop_process()
    write_logins(cluster.dir, {1: "messages"}, engines=[9], first_slot=3000)
    gateway.start_process()
    finish(
        is_accepted,
        f"expected Login Accepted after the restore; is_accepted is {is_accepted}",
        is_within_ceiling=wait_for_login(gateway),
    )
