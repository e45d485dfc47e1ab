"""One transient read error must not delete the gateway's intact index (GW15, GW1, GW3).

Retention has removed slot 1, so the index is the only store of the old messages and of their count.
One pread of the index file then fails with EIO; every later read works. With `--control`, none
fails.
"""
import time

from cluster_harness import SMALL, Cluster, get_program_path, wait_until
from gateway_support import Gateway, run_admin, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

# These exceed the retention limit.
OTHER_ORDER_COUNT = 300_000

with Cluster(tuning=SMALL) as cluster:
    shim_path, flag_path = get_program_path("index_read_error_shim"), cluster.root / "fault"
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined", 2: "combined"}, engines=[9])
    start_engine(cluster, 9)
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    if not member.wait_for_messages(4):
        fail_setup("the fills did not arrive")
    member.log_out()
    if cluster.submit(OTHER_ORDER_COUNT, size=128, timeout=60)[0] != 0:
        fail_setup("the orders were not acknowledged")
    if not wait_until(
        lambda: (gateway.get_metric("gateway_index_slot") or 0) > OTHER_ORDER_COUNT, 30
    ):
        fail_setup("the index did not read the orders")
    run_admin(cluster, "set-retention", "--max-bytes", 16 << 20, "--force")
    if not wait_until(lambda: int(cluster.status().get("first_slot") or 0) > 1, 60):
        fail_setup("retention did not remove slot 1")
    gateway.stop_process()  # Empties SQLite's page cache.
    gateway.start_process(env={"LD_PRELOAD": str(shim_path), "FAULT_FLAG": str(flag_path)})
    gateway.wait_until_healthy(60)
    other_member = gateway.log_in(2)
    if not other_member.is_accepted or gateway.get_health()[0] != 200:
        fail_setup(f"the gateway is not healthy before the fault: {gateway.get_health()}")

    if not IS_CONTROL:
        flag_path.touch()
    gateway.log_in(1, 1).log_out()
    if flag_path.exists():
        fail_setup("the replay did not read the index file")
    time.sleep(10)
    if other_member.is_closed:
        fail_test(f"the connection of another member is {other_member.describe_state()}")
    gateway.stop_process()
    gateway.start_process()  # Without the shim.
    wait_until(lambda: gateway.get_metric("gateway_index_ready"), 30)
    replay = gateway.log_in(1, 1)
    replay.wait_for_messages(4)
    new_login = gateway.log_in(2)
    print(*(line for line in gateway.read_log().splitlines() if "index" in line), sep="\n")
    finish(
        replay.messages == member.messages and new_login.is_accepted,
        f"expected a replay of 4 messages and an accepted new login, got {len(replay.messages)} "
        f"and {new_login.describe_state()}; /health {gateway.get_health()}",
    )
