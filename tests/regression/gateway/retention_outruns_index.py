"""A gateway that was down for longer than the retention must accept logins with messages (GW15).

With `--control`, retention removes nothing.
"""
from cluster_harness import SMALL, Cluster, wait_until
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    gateway.stop_process()
    if not IS_CONTROL:
        run_admin(cluster, "set-retention", "--max-bytes", 16 << 20, "--force")
    if cluster.submit(count=6000, size=8000, timeout=60)[0] != 0:
        fail_setup("the orders were not acknowledged")

    def is_first_slot_removed() -> bool:
        return int(cluster.status().get("first_slot") or 0) > 1

    if not IS_CONTROL and not wait_until(is_first_slot_removed, 60):
        fail_setup("retention did not remove slot 1")
    gateway.start_process()
    wait_until(lambda: gateway.get_metric("gateway_index_ready"), 60)
    member = gateway.log_in(1)
    finish(member.is_accepted, f"expected an accepted login, got {member.describe_state()}")
