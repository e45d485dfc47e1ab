"""GW5, CO1: a member that has lost its connection can log in again within 5 s.

The gateway's host answers with SYN cookies, and TCP timestamps are off. The member closes its only
connection, and then connects again each second for 20 s. With --control there are no SYN cookies.
"""
import os
import time
from pathlib import Path

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

if os.getppid() > 1:
    fail_setup("this test changes sysctls; start it with tests/regression/run")

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    Path("/proc/sys/net/ipv4/tcp_syncookies").write_text("1" if IS_CONTROL else "2")
    Path("/proc/sys/net/ipv4/tcp_timestamps").write_text("0")
    member = gateway.log_in(1)
    if not member.is_accepted:
        fail_setup(f"the first login is {member.describe_state()}")
    member.close_connection()
    for attempt_count in range(1, 21):
        time.sleep(1)
        if (member := gateway.log_in(1)).is_accepted:
            break
    finish(
        attempt_count <= 5,
        f"expected Login Accepted within 5 s; got {member.describe_state()} at attempt "
        f"{attempt_count}, with /health {gateway.get_health()}",
    )
