"""One lying leader dates orders at the start of an outage, although they were submitted after its
repair.

The leader is `fenceline-faulty` with the behavior stop_time, and its wall clock is an hour behind,
so its own ClockRecovery sees no lag. Three memory nodes are down for 20 s. --control leaves the lie
out, and keeps the wrong clock.
"""
import time

from cluster_harness import get_program_path
from fenceline import Client
from sized_cluster import SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

OUTAGE_SECONDS, MAX_LAG_SECONDS = 20, 5.5

with SizedCluster() as cluster:
    cluster.create_network()
    cluster.start_liar(
        0,
        env={"LD_PRELOAD": get_program_path("clock_offset_shim"), "CLOCK_OFFSET_SECONDS": "-3600"},
    )
    cluster.start_all()
    if not cluster.set_leader(0):
        fail_setup("replica 0 did not become the leader")
    with Client(cluster.dir, 0) as client:
        client.commit(b"first")
        client.poll(1)
        if not IS_CONTROL:
            cluster.set_behavior(0, "stop_time")
        time.sleep(0.3)
        for index in range(3):
            cluster.kill("memory", index)
        time.sleep(OUTAGE_SECONDS)
        for index in range(3):
            cluster.start("memory", index)
        client.commit(b"its acknowledgment proves that the outage is over")
        submissions, end_time = [], time.time() + 3
        while (start := time.time()) < end_time:
            submissions.append((start, client.commit(b"order").slot))
            time.sleep(0.005)
        lags = [start - client.read_slot(slot).timestamp_ns / 1e9 for start, slot in submissions]
    print(
        *[line for line in cluster.log("replica", 3).splitlines() if "entering term" in line][-3:],
        sep="\n",
    )
    finish(
        max(lags) <= MAX_LAG_SECONDS,
        f"expected timestamps at most {MAX_LAG_SECONDS} s behind the submission, got "
        f"{max(lags):.1f} s; {sum(lag > MAX_LAG_SECONDS for lag in lags)} orders exceed the limit",
    )
