"""A full disk that pauses the index at its memory limit must disconnect members with messages.

The index must continue once there is space. With `--control`, the disk does not fill.
"""
import subprocess

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

# At 32 bytes each, these exceed two updates of 32 MiB.
ORDER_COUNT = 2_200_000
INDEX_DIRECTORY = "/dev/shm/index"


def mount_index_disk(options: str) -> None:
    command = ["mount", "--mkdir", "-t", "tmpfs", "-o", options, "tmpfs", INDEX_DIRECTORY]
    subprocess.run(command, check=True)


mount_index_disk("size=256M" if IS_CONTROL else "size=256K")
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster, options=("--threads", 1, "--index-directory", INDEX_DIRECTORY))
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    member.send_orders(["BUY 1 100"])
    if not member.wait_for_messages(1):
        fail_setup(f"the member got no answer, and is {member.describe_state()}")
    if cluster.submit(ORDER_COUNT, size=8, timeout=120)[0] != 0:
        fail_setup("the orders were not acknowledged")
    if not IS_CONTROL and not wait_until(lambda: member.is_closed, 60):
        finish(False, "expected the paused index to end the member's session, but it is open")

    mount_index_disk("remount,size=256M")
    wait_until(lambda: (gateway.get_metric("gateway_index_slot") or 0) > ORDER_COUNT, 120)
    gateway.wait_until_healthy(60)
    replay = gateway.log_in(1, 1)
    replay.send_orders(["BUY 1 100"])
    finish(
        replay.wait_for_messages(2) and replay.messages[1] == member.messages[1],
        f"expected the old answer and a new one, got {replay.messages}",
    )
