"""GW11, SE3: a hung index disk must not stop the accounts with the stream `answers`.

The index has a file system of its own, which hangs for 25 s. One member trades, and another logs in
during the hang. With --control the disk hangs too, but nobody logs in.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

HANG_SECONDS = 25

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    backing_directory, mount_point = cluster.root / "backing", cluster.root / "index"
    backing_directory.mkdir()
    mount_point.mkdir()
    file_system = cluster.popen(["bindfs", "-f", backing_directory, mount_point])
    if not wait_until(mount_point.is_mount, 10):
        fail_setup("bindfs did not mount the index directory")
    gateway = Gateway(cluster, 0, ("--threads", 1, "--index-directory", mount_point))
    gateway.wait_until_healthy(60)
    trader = gateway.log_in(1)
    trader.send_orders(["before the hang"])
    if not trader.wait_for_messages(1, 30):
        fail_setup(trader.describe_state())
    file_system.send_signal(signal.SIGSTOP)
    time.sleep(2)
    if not IS_CONTROL:
        gateway.log_in(2, login_timeout=1)
    trader.send_orders(["during the hang"])
    start_time = time.monotonic()
    was_answered = trader.wait_for_messages(2, HANG_SECONDS)
    health = gateway.get_health()
    time.sleep(max(0.0, start_time + HANG_SECONDS - time.monotonic()))
    close_causes = read_close_causes(cluster).get(1, [])
    file_system.send_signal(signal.SIGCONT)
    gateway.stop_process(signal.SIGKILL)
    cluster.popen(["umount", "-l", mount_point]).wait()
    finish(
        was_answered and not close_causes,
        f"expected an answer and an open session for the trading member; got answered="
        f"{was_answered} after {HANG_SECONDS} s, the closes {close_causes} and /health {health}",
        is_within_ceiling=close_causes in ([], ["lease_expired"]),
    )
