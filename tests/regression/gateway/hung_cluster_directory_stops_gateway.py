"""GW11, SE3: a hung disk must not stop a member who trades with the stream `answers`.

The gateway has the default layout, with its index under the cluster directory. That file system
hangs for 25 s, and nobody logs in. With --control it does not hang.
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
    write_logins(cluster.dir, {1: "answers"})
    mount_point = cluster.root / "gateway"
    mount_point.mkdir()
    file_system = cluster.popen(["bindfs", "-f", cluster.dir, mount_point])
    if not wait_until(mount_point.is_mount, 10):
        fail_setup("bindfs did not mount the gateway's directory")
    gateway = Gateway(cluster, directory=mount_point)
    gateway.wait_until_healthy(60)
    trader = gateway.log_in(1)
    trader.send_orders(["before the hang"])
    if not trader.wait_for_messages(1, 30):
        fail_setup(trader.describe_state())
    if not IS_CONTROL:
        file_system.send_signal(signal.SIGSTOP)
    time.sleep(3)
    trader.send_orders(["during the hang"])
    start_time = time.monotonic()
    was_answered = trader.wait_for_messages(2, HANG_SECONDS)
    time.sleep(max(0.0, start_time + HANG_SECONDS - time.monotonic()))
    close_causes = read_close_causes(cluster).get(1, [])
    file_system.send_signal(signal.SIGCONT)
    gateway.stop_process(signal.SIGKILL)
    cluster.popen(["umount", "-l", mount_point]).wait()
    finish(
        was_answered and not close_causes,
        f"expected an answer and an open session; got answered={was_answered} after "
        f"{HANG_SECONDS} s and the closes {close_causes}",
        is_within_ceiling=close_causes in ([], ["lease_expired"]),
    )
