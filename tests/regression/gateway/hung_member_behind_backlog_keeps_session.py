"""A limited member that hangs with a working TCP connection must lose its session.

Its backlog takes 1,000 s at its limit, and exceeds what the gateway reads ahead. With --control the
gateway reads all of it.
"""
import threading

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    run_admin(cluster, "set-limit", "--client", 1, "--orders-per-second", 100)
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1, login_timeout=30)
    member.is_sending_heartbeats = False
    orders = ["x" * 30] * (10_000 if IS_CONTROL else 100_000)
    threading.Thread(target=member.send_orders, args=(orders,), daemon=True).start()
    if not member.wait_for_messages(50, 60):
        fail_setup(f"the member is {member.describe_state()}")
    # The timeout is 30 s, and starts again after each stall of the gateway.
    wait_until(lambda: member.is_closed, 150)
    wait_until(lambda: read_close_causes(cluster), 30)
    causes = read_close_causes(cluster)
    finish(causes == {1: ["heartbeat_timeout"]}, f"expected a heartbeat timeout; got {causes}")
