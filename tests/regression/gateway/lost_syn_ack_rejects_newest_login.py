"""GW5: a login whose TCP connection began after the previous login must be accepted.

A member logs in, logs out, waits 1 s and connects again. One SYN-ACK of that connection is lost.
With --control no packet is lost.
"""
import subprocess
import threading
import time

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish


def run_nft(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    old_member = gateway.log_in(1)
    if not old_member.is_accepted:
        fail_setup(old_member.describe_state())
    old_member.log_out()
    time.sleep(1)
    if not IS_CONTROL:
        run_nft(
            "table inet loss { chain input { type filter hook input priority 0; "
            f"tcp sport {gateway.order_port} tcp flags & syn == syn drop; }}; }}"
        )
        threading.Timer(0.3, run_nft, ["delete table inet loss"]).start()
    new_member = gateway.log_in(1)
    time.sleep(0.3)
    finish(
        new_member.is_accepted and not new_member.is_closed,
        f"expected the only login to be accepted; got {new_member.describe_state()}",
    )
