"""GW5, CL8: the newest login must win although one gateway's clock is wrong.

Gateway 0's clock is 1 s ahead; all replicas' clocks are correct. While the replicas pause for 2 s,
each member logs in on gateway 0, and 0.5 s later on gateway 1. With --control all clocks are
correct.
"""
import signal
import time

from cluster_harness import Cluster, get_program_path
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, expect_failure, finish

expect_failure(is_timing_dependent=True)

ACCOUNT_COUNT, ROUND_COUNT = 20, 3

with Cluster(clients=ACCOUNT_COUNT) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(ACCOUNT_COUNT), "answers"))
    correct_gateway = Gateway(cluster, 1)
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "0" if IS_CONTROL else "1",
    }
    skewed_gateway = Gateway(cluster, 0)
    for _ in range(ROUND_COUNT):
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
        time.sleep(3)
        failures = [
            (old.describe_state(), new.describe_state())
            for old, new in zip(old_members, new_members)
            if new.is_closed or not new.is_accepted
        ]
        if failures:
            break
    finish(
        not failures,
        f"expected each newest login to win; got {len(failures)} losses: {failures[:1]}",
    )
