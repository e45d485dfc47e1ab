"""GW5, CL8: the log's order, and no gateway's clock, decides between two pending logins.

Gateway 0's clock is 1 s ahead; all replicas' clocks are correct. While the replicas pause for 2 s,
each member logs in on gateway 0, and 0.5 s later on gateway 1. Both open a session, and exactly one
connection remains and trades. With --control all clocks are correct.
"""
import signal
import time

from cluster_harness import Cluster, get_program_path, wait_until
from gateway_support import Gateway, Member, read_log_records, write_logins
from verdict import IS_CONTROL, finish

ACCOUNT_COUNT, ROUND_COUNT = 20, 3


def is_one_member_trading(members: tuple[Member, Member], deadline: float) -> bool:
    wait_until(lambda: any(member.is_closed for member in members), deadline - time.monotonic())
    open_members = [member for member in members if not member.is_closed]
    if len(open_members) != 1 or not wait_until(lambda: open_members[0].is_accepted, 5):
        return False
    open_members[0].send_orders(["BUY 1 100"])
    return open_members[0].wait_for_messages(1)


with Cluster(clients=ACCOUNT_COUNT) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(ACCOUNT_COUNT), "answers"))
    correct_gateway = Gateway(cluster, 1)
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "0" if IS_CONTROL else "1",
    }
    skewed_gateway = Gateway(cluster, 0)
    for round_number in range(1, ROUND_COUNT + 1):
        correct_gateway.wait_until_healthy()
        skewed_gateway.wait_until_healthy()
        for index in range(5):
            cluster.nodes["replica", index].send_signal(signal.SIGSTOP)
        old_members = [skewed_gateway.log_in(n, login_timeout=0) for n in range(ACCOUNT_COUNT)]
        time.sleep(0.5)
        new_members = [correct_gateway.log_in(n, login_timeout=0) for n in range(ACCOUNT_COUNT)]
        time.sleep(1.5)
        for index in range(5):
            cluster.nodes["replica", index].send_signal(signal.SIGCONT)
        deadline = time.monotonic() + 5
        failures = [
            (old.describe_state(), new.describe_state())
            for old, new in zip(old_members, new_members)
            if not is_one_member_trading((old, new), deadline)
        ]
        opening_count = sum(row.get("event") == "opened" for row in read_log_records(cluster))
        expected_count = 2 * ACCOUNT_COUNT * round_number
        if failures or opening_count != expected_count:
            break
    finish(
        not failures and opening_count == expected_count,
        f"expected {expected_count} openings and one connection per account; got {opening_count} "
        f"openings and {len(failures)} other results: {failures[:1]}",
    )
