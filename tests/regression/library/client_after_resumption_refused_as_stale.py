"""U12: a client that starts after `resume-client` has returned opens its session.

The leader's wall clock is 1.5 s ahead. Replica 4, the first ingress of client 4, is paused during
the resumption, and continues 0.1 s after `submit` has started. With --control all clocks are
correct.
"""
import signal
import time

from clock_environment import make_clock_environment
from cluster_harness import PIPE, STABLE, Cluster, run_checked
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ROUND_COUNT = 8

expect_failure()

with Cluster(tuning=STABLE) as cluster:
    cluster.start("replica", 0, env={} if IS_CONTROL else make_clock_environment(1.5))
    cluster.start_all()
    if not cluster.set_leader(0):
        fail_setup("replica 0 is not the leader")
    # Every witness quorum then includes replica 4, once replica 3 is paused.
    cluster.kill("replica", 2)
    failures: list[str] = []
    for _ in range(ROUND_COUNT):
        run_checked(cluster, "admin", "suspend-client", "--client", 4)
        cluster.nodes["replica", 4].send_signal(signal.SIGSTOP)
        command = cluster.spawn("admin", "resume-client", "--client", 4, stdout=PIPE, stderr=PIPE)
        errors = command.communicate(timeout=30)[1]
        if command.returncode != 0:
            fail_setup(f"resume-client failed: {errors}")
        process = cluster.spawn("submit", "--client", 4, stdin=PIPE, stdout=PIPE, stderr=PIPE)
        cluster.nodes["replica", 3].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        cluster.nodes["replica", 4].send_signal(signal.SIGCONT)
        errors = process.communicate("BUY 1 100\n", timeout=70)[1]
        cluster.nodes["replica", 3].send_signal(signal.SIGCONT)
        if process.returncode != 0:
            failures.append(errors.strip())
        time.sleep(1)
    finish(
        not failures,
        f"expected 0 of {ROUND_COUNT} clients that started after the resumption to be refused; "
        f"got {len(failures)}: {set(failures)}",
    )
