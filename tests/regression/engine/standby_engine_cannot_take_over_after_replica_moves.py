"""EN2: a standby copy never takes over after the replicas have moved to other hosts.

The five replicas move one at a time with `admin move-replica`, while both copies run from the
directory whose cluster.toml the command rewrites. The publisher follows them, and then crashes.
With --control the replicas restart at their old addresses.
"""
import time

from cluster_harness import Cluster, run_checked, wait_until
from engine_support import read_engine_log, read_messages, start_engine
from verdict import IS_CONTROL, fail_setup, finish


def submit_order(cluster: Cluster, token: int, timeout: float) -> float | None:
    """Returns the seconds until the engine's answer is in the log, or None after `timeout`."""
    if cluster.run("submit", "--client", 1, input=f"P 1 {20 + token}\n")[0] != 0:
        fail_setup(f"order {token} was not acknowledged: {cluster.states()}")
    return wait_until(lambda: len(read_messages(cluster)) >= token, timeout)


with Cluster() as cluster:
    cluster.start_all()
    # A long timeout keeps the roles fixed during the moves.
    publisher = start_engine(cluster, "a", takeover_timeout=2.0)
    if not submit_order(cluster, 1, 20):
        fail_setup("the first copy does not publish")
    standby = start_engine(cluster, "b", takeover_timeout=2.0)
    time.sleep(2)
    for index in range(5):
        cluster.kill("replica", index)
        if not IS_CONTROL:
            run_checked(
                cluster, "admin", "move-replica", "--id", index, "--host", f"127.0.0.{20 + index}"
            )
        cluster.start_all()
        time.sleep(1)
    if not submit_order(cluster, 2, 20) or "publishing after" in read_engine_log(cluster, "b"):
        fail_setup(f"expected that copy a still publishes: {read_engine_log(cluster, 'a')}")
    publisher.kill()
    delay = submit_order(cluster, 3, 30)
    print(f"standby: exit code {standby.poll()}, log:\n{read_engine_log(cluster, 'b')}")
    print(f"cluster healthy: {cluster.is_healthy()}")
    finish(
        delay, f"expected the standby's message within 30 s of the publisher's crash; got {delay} s"
    )
