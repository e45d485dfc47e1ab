"""A gateway that was down for longer than the retention serves messages from a copied index.

The gateway that supplies the copy keeps its member. Without the copy, the login is rejected and
never misnumbered. With --control retention removes nothing, and no copy is needed.
"""
import subprocess
import time

from cluster_harness import BIN, SMALL, Cluster, wait_until
from gateway_support import Gateway, fill_log, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

ENGINE = 9

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined", 2: "combined"}, engines=[ENGINE])
    start_engine(cluster, ENGINE)
    gateway, running_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    gateway.stop_process()
    buyer, seller = running_gateway.log_in(1), running_gateway.log_in(2)
    buyer.send_orders(["BUY 1 100"])
    seller.send_orders(["SELL 2 100"])
    if not buyer.wait_for_messages(2, 30):
        fail_setup(f"the buyer got no fill: {buyer.describe_state()}")
    fill_log(cluster, removed_slot=0 if IS_CONTROL else 10)

    if not IS_CONTROL:
        gateway.start_process()
        wait_until(lambda: gateway.get_metric("gateway_index_ready"), 60)
        if (member := gateway.log_in(1)).rejection != "S" or gateway.get_health()[0] != 503:
            fail_test(f"expected a rejection and /health 503; got {member.describe_state()}")
        gateway.stop_process()
        time.sleep(5)  # The interval at which an index is stored.
        command = [
            str(BIN / "fenceline"),
            "copy-gateway-index",
            f"--input={running_gateway.index_directory}",
            f"--index-directory={gateway.index_directory}",
        ]
        if subprocess.run(command).returncode != 0:
            fail_test("expected a copy of the running gateway's index")
    gateway.start_process()
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1, 1, session_name=buyer.session_name)
    member.send_orders(["BUY 1 100"])
    member.wait_for_messages(4, 30)
    expected_messages = [*buyer.messages.values(), b"MFILL 2 1 100"]
    messages = [member.messages.get(number) for number in (1, 2, 4)]
    finish(
        messages == expected_messages and not seller.is_closed,
        f"expected {expected_messages} and a connected seller; got {messages}, "
        f"{member.describe_state()} and a seller that is {seller.describe_state()}",
    )
