"""A limited member that is cut off loses its session, although the gateway still has its backlog.

The backlog exceeds what the gateway reads ahead, so the member's heartbeats would wait behind it.
"""
import subprocess
import threading

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from verdict import fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    run_admin(cluster, "set-limit", "--client", 1, "--orders-per-second", 100)
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1, login_timeout=30, heartbeat_timeout_ms=6000)
    threading.Thread(target=member.send_orders, args=(["x" * 30] * 100_000,), daemon=True).start()
    if not member.wait_for_messages(50, 60):
        fail_setup(f"the member is {member.describe_state()}")
    rule = f"type filter hook input priority 0; tcp dport {gateway.order_port} drop;"
    if subprocess.run(["nft", f"table inet cut {{ chain input {{ {rule} }}; }}"]).returncode != 0:
        fail_setup("nft did not load the rule")
    wait_until(lambda: read_close_causes(cluster), 40)
    causes = read_close_causes(cluster)
    finish(causes == {1: ["heartbeat_timeout"]}, f"expected a heartbeat timeout; got {causes}")
