"""W11 (MO1): an idle follower that is paused for 50 ms logs that it waited for the leader.

With --control each pause lasts 300 ms.
"""
import re
import signal
import time

from cluster_harness import Cluster
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster("--durability", "memory") as cluster:
    cluster.start_all()
    time.sleep(2)
    causes = []
    for _ in range(8):
        follower = (cluster.status()["leader"] + 2) % 5
        offset = len(cluster.log("replica", follower))
        cluster.nodes["replica", follower].send_signal(signal.SIGSTOP)
        time.sleep(0.3 if IS_CONTROL else 0.05)
        cluster.nodes["replica", follower].send_signal(signal.SIGCONT)
        time.sleep(1.5)
        causes += re.findall(
            r"mostly waiting for (the leader|this process)",
            cluster.log("replica", follower)[offset:],
        )
    finish(
        causes.count("the leader") < 3,
        f"expected that the paused follower names itself or nobody; got {causes}",
    )
