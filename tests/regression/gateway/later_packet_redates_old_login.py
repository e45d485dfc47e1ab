"""GW5: a packet that follows an old Login Request must not make that login the newest.

Two gateways pause. The member logs in on the first, and 2 s later on the second. It then sends one
heartbeat on the first connection. The first gateway resumes 0.5 s before the second.
With --control it sends no heartbeat.
"""
import signal
import time

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateways = [Gateway(cluster, 0), Gateway(cluster, 1)]
    for gateway in gateways:
        gateway.wait_until_healthy(60)
        gateway.process.send_signal(signal.SIGSTOP)
    old_member = gateways[0].log_in(1, login_timeout=2)
    new_member = gateways[1].log_in(1, login_timeout=0.5)
    if not IS_CONTROL:
        old_member.send_packets([b"R"])
    for gateway in gateways:
        time.sleep(0.5)
        gateway.process.send_signal(signal.SIGCONT)
    new_member.login_event.wait(10)
    time.sleep(2)
    finish(
        new_member.is_accepted and not new_member.is_closed and old_member.is_closed,
        f"expected the newest login to win; got old: {old_member.describe_state()}; "
        f"new: {new_member.describe_state()}",
    )
