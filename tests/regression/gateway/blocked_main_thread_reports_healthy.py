"""HM5: /health must not be 200 unless a quorum of replicas answers within 3 s.

A read of gateway.toml blocks at SIGHUP; a FIFO stands for a hung file system. Then all replicas
are killed. With --control the file is readable.
"""
import os
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    if not IS_CONTROL:
        (cluster.dir / "gateway.toml").unlink()
        os.mkfifo(cluster.dir / "gateway.toml", 0o600)
    gateway.process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    member = gateway.log_in(1, login_timeout=6)
    print("login:", member.is_accepted, member.rejection, "health:", gateway.get_health())
    for index in range(5):
        cluster.kill("replica", index)
    wait_until(lambda: gateway.get_health()[0] == 503, 8)
    health = gateway.get_health()
    finish(health[0] == 503, f"expected 503 within 8 s of the loss of all replicas; got {health}")
