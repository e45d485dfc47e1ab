"""A member with engine messages must keep its session while the index's disk is full for 12 s.

Afterwards the index must hold all its answers. With `--control`, the disk does not fill.
"""
import subprocess
import time

from cluster_harness import NULL, Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 120
INDEX_DIRECTORY = "/dev/shm/index"

subprocess.run(
    ["mount", "--mkdir", "-t", "tmpfs", "-o", "size=4M", "tmpfs", INDEX_DIRECTORY], check=True
)
with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster, options=("--threads", 1, "--index-directory", INDEX_DIRECTORY))
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    if not member.is_accepted:
        fail_setup(f"the login is {member.describe_state()}")
    if not IS_CONTROL:
        subprocess.run(["cp", "/dev/zero", f"{INDEX_DIRECTORY}/filler"], stderr=NULL)
    for _ in range(ORDER_COUNT):
        member.send_orders(["BUY 1 100"])
        time.sleep(0.1)
    if not IS_CONTROL and "disk is full" not in gateway.read_log():
        fail_setup(f"no write of the index failed: {gateway.read_log()[-300:]}")
    if not member.wait_for_messages(ORDER_COUNT) or member.is_closed:
        finish(False, f"expected an open session, got one that is {member.describe_state()}")
    if (gateway.get_health()[0] == 200) != IS_CONTROL:
        finish(False, f"expected /health to follow the disk's state, got {gateway.get_health()}")

    subprocess.run(["rm", "-f", f"{INDEX_DIRECTORY}/filler"], check=True)
    gateway.wait_until_healthy()
    member.log_out()
    gateway.stop_process()
    gateway.start_process()
    gateway.wait_until_healthy()
    replay = gateway.log_in(1, 1)
    replay.wait_for_messages(ORDER_COUNT)
    finish(
        replay.messages == member.messages,
        f"expected a replay of the same {ORDER_COUNT} answers, got {len(replay.messages)}",
    )
