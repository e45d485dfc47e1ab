"""GW10: SIGHUP with an unchanged file rejects live logins that wait for their keepalive probe.

With --control there is no SIGHUP.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, expect_failure, finish

CLIENTS = range(1, 5)

expect_failure(is_timing_dependent=True)

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in CLIENTS})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    gateway.process.send_signal(signal.SIGSTOP)
    members = [gateway.log_in(client, login_timeout=0) for client in CLIENTS]
    time.sleep(0.35)
    gateway.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    if not IS_CONTROL:
        gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: all(member.login_event.is_set() for member in members), 8)
    states = {member.describe_state() for member in members}
    finish(
        all(member.is_accepted for member in members),
        f"expected accepted logins; got {states}",
        is_within_ceiling=all(member.login_event.is_set() for member in members),
    )
