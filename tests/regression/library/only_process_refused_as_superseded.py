"""W3: the only process of a client is not refused with "another process opened a session".

`submit` delivers an order and exits. All replicas stop. A second `submit` starts on a host whose
wall clock is 2 s behind, and waits for the replicas, which restart after 3 s. With --control its
clock is correct.
"""
import time

from clock_environment import make_clock_environment
from cluster_harness import PIPE, Cluster, run_checked
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    for replica_id in range(5):
        cluster.kill("replica", replica_id)
    time.sleep(0.5)
    environment = {} if IS_CONTROL else make_clock_environment(-2)
    process = cluster.spawn(
        "submit", "--client", 1, env=environment, stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    time.sleep(3)
    cluster.start_all()
    errors = process.communicate("second\n", timeout=70)[1]
    finish(
        process.returncode == 0,
        f"expected exit code 0 of the only process; got {process.returncode}: {errors.strip()}",
        is_within_ceiling="the clocks, which can be wrong" in errors
        and "second" not in run_checked(cluster, "tail", "--no-follow"),
    )
