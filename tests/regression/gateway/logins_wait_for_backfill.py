"""P5, SB5: a member must be able to log in while a promoted site copies old history.

The member's last order has 300 bytes, and 144 MB of log follow it. The gateway's index has that
order. The site is lost and the standby is promoted; its mirror sends at 200 Mbit/s. With --control
the order has 50 bytes, so the checkpoint holds it.
"""
import subprocess
import time

from cluster_harness import NODES, SMALL, Cluster, wait_until
from gateway_support import Gateway, Member, fill_log, write_logins
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDER_BYTES = 50 if IS_CONTROL else 300
MAX_LOGIN_SECONDS = 5

expect_failure(is_timing_dependent=True)


def limit_bandwidth(source_port: int, megabits_per_second: int) -> None:
    commands = (
        "qdisc add dev lo root handle 1: htb\nclass add dev lo parent 1: classid 1:1 htb rate"
        f" {megabits_per_second}mbit quantum 65536\nfilter add dev lo parent 1: protocol ip u32"
        f" match ip sport {source_port} 0xffff flowid 1:1\n"
    )
    subprocess.run(["tc", "-batch", "-"], input=commands, text=True, check=True)


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    site = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    site.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    gateway = Gateway(cluster)
    member = gateway.log_in(1)
    member.send_orders(["order".ljust(ORDER_BYTES, "x")])
    if not member.wait_for_messages(1, 30):
        fail_setup(member.describe_state())
    for _ in range(3):
        fill_log(cluster, removed_slot=0)
    wait_for_mirrored_slot(cluster, 0, cluster.status()["last_slot"])
    gateway.wait_until_healthy(60)
    limit_bandwidth(cluster.base + 170, 200)
    for node in NODES:
        cluster.kill(*node)
    site.promote("--old-site-is-stopped")
    if not wait_until(lambda: gateway.log_in(2).is_accepted and member.is_closed, 30):
        fail_setup("the gateway did not move to the new site")

    attempts: list[Member] = []

    def is_login_accepted() -> bool:
        attempts.append(gateway.log_in(1))
        return attempts[-1].is_accepted

    print("before the login:", cluster.states(), gateway.get_health())
    start_time = time.monotonic()
    wait_until(is_login_accepted, 90)
    login_seconds = time.monotonic() - start_time
    finish(
        attempts[-1].first_number == 2 and login_seconds <= MAX_LOGIN_SECONDS,
        f"expected Login Accepted at 2 within {MAX_LOGIN_SECONDS} s; got "
        f"{attempts[-1].describe_state()} after {login_seconds:.1f} s and {len(attempts)} logins, "
        f"the first of which was {attempts[0].describe_state()}",
        is_within_ceiling=attempts[-1].first_number == 2,
    )
