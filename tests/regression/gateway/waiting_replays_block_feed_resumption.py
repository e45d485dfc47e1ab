"""GW6: a feed member must get retained, readable slots while other members wait for older history.

Five members replay the log from slot 1 when the standby is promoted as planned. Its mirror sends at
100 Mbit/s, so their slots arrive late in the backfill. Another member then resumes 10 slots before
the end, and must get the next order. With --control three members replay.
"""
import subprocess
import time

from cluster_harness import SMALL, Cluster
from gateway_support import Gateway, fill_log, write_logins
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

REPLAY_COUNT = 3 if IS_CONTROL else 5
MAX_WAIT_SECONDS = 5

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
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    gateway = Gateway(cluster)
    for _ in range(3):
        fill_log(cluster, removed_slot=0)
    last_slot = cluster.status()["last_slot"]
    wait_for_mirrored_slot(cluster, 0, last_slot)
    gateway.wait_until_healthy(60)
    replays = []
    for _ in range(REPLAY_COUNT):
        replays.append(gateway.log_in_to_feed(None, 1))
        replays[-1].is_reading = False
    limit_bandwidth(cluster.base + 170, 100)
    site.promote()
    for replay in replays:
        replay.is_reading = True
    time.sleep(3)
    if any(replay.is_closed or len(replay.messages) == last_slot for replay in replays):
        fail_setup("a replay has ended")

    member = gateway.log_in_to_feed(None, last_slot - 9)
    if cluster.submit()[0] != 0:
        fail_setup("the new site did not acknowledge an order")
    start_time = time.monotonic()
    member.wait_for_messages(11, 90)
    wait_seconds = time.monotonic() - start_time
    finish(
        len(member.messages) == 11 and wait_seconds <= MAX_WAIT_SECONDS,
        f"expected the new order within {MAX_WAIT_SECONDS} s; got {len(member.messages)} of 11 "
        f"messages after {wait_seconds:.1f} s, on a login that is {member.describe_state()}",
        is_within_ceiling=len(member.messages) == 11,
    )
