"""A gateway's SIGTERM cancels no resting order of a member that logs in again within 10 s.

Account 1 returns to another gateway at once. Account 2 returns to the restarted gateway after 10 s.
Account 3 logs in twice, as for missed messages. Account 4 stays away, so its order is cancelled.
"""
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, start_engine, write_logins
from verdict import fail_setup, fail_test, finish

CLIENTS, SELLER, ENGINE = (1, 2, 3, 4), 5, 9

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys((*CLIENTS, SELLER), "combined"), engines=[ENGINE])
    start_engine(cluster, ENGINE)
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    other_gateway.wait_until_healthy(60)
    members = {client: gateway.log_in(client) for client in CLIENTS}
    for member in members.values():
        member.send_orders(["BUY 1 100"])
        if not member.wait_for_messages(1, 30):
            fail_setup(f"the first login is {member.describe_state()}")

    gateway.process.terminate()
    while not members[1].is_closed:
        time.sleep(0.0001)
    members[1] = other_gateway.log_in(1, 2)
    wait_until(lambda: members[2].is_closed and members[3].is_closed, 10)
    return_time = (members[2].close_time or 0) + 10
    other_gateway.log_in(3).close_connection()
    members[3] = other_gateway.log_in(3, 2)
    gateway.process.wait()
    gateway.start_process()
    time.sleep(max(0, return_time - time.monotonic()))
    members[2] = gateway.log_in(2, 2)

    wait_until(lambda: 4 in read_close_causes(cluster), 30)
    members[4] = gateway.log_in(4, 2)
    gateway.log_in(SELLER).send_orders(["SELL 4 100"])
    for member in members.values():
        member.wait_for_messages(1, 30)
    reports = [member.messages.get(2) for member in members.values()]
    if reports != [b"MFILL 1 1 100"] * 3 + [b"MCANCELLED 1"]:
        fail_test(f"expected three fills and one cancellation; got {reports}")
    causes = read_close_causes(cluster)
    expected_causes = {
        1: ["handed_over"],
        2: ["handed_over"],
        3: ["handed_over", "handed_over"],
        4: ["gateway_shutdown"],
    }
    finish(causes == expected_causes, f"expected {expected_causes}; got {causes}")
