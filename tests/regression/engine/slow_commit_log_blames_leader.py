"""W11 (MO1): an idle follower that is paused for 50 ms logs that it waited for the leader.

With --control each pause lasts 300 ms.
"""
import re
import signal
import time

from cluster_harness import Cluster
from verdict import IS_CONTROL, fail_setup, finish

PATTERN = r"mostly waiting for (the leader|this process)"
COUNTED_PAUSE_COUNT = 8
# The bound is a count, so a slow machine gets as many attempts as a fast one.
MAX_PAUSE_COUNT = 200

with Cluster("--durability", "memory") as cluster:
    cluster.start_all()
    time.sleep(2)
    causes = []
    counted_pause_count = 0
    for pause_count in range(1, MAX_PAUSE_COUNT + 1):
        follower = (cluster.status()["leader"] + 2) % 5
        offsets = [len(cluster.log("replica", index)) for index in range(5)]
        cluster.nodes["replica", follower].send_signal(signal.SIGSTOP)
        time.sleep(0.3 if IS_CONTROL else 0.05)
        cluster.nodes["replica", follower].send_signal(signal.SIGCONT)
        time.sleep(1.5)
        new_causes = [
            re.findall(PATTERN, cluster.log("replica", index)[offset:])
            for index, offset in enumerate(offsets)
        ]
        # On a busy machine the leader can really be late, and other replicas then say so too.
        if sum("the leader" in found for found in new_causes) < 2:
            causes += new_causes[follower]
            counted_pause_count += 1
        if counted_pause_count == COUNTED_PAUSE_COUNT:
            break
    else:
        fail_setup(f"the leader was on time in {counted_pause_count} of {MAX_PAUSE_COUNT} pauses")
    finish(
        causes.count("the leader") < 3,
        f"expected that the paused follower names itself or nobody; got {causes} in "
        f"{counted_pause_count} of {pause_count} pauses",
    )
