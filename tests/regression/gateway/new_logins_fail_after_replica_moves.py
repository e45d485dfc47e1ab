"""A running gateway must serve new logins after the operator has moved replicas (OP5, OP6, HM5).

Replicas 1 to 4 move to other addresses one at a time, and the gateway's open session follows them.
Then replica 0 crashes. `--control` restarts the same replicas at their old addresses.
"""
import signal

from cluster_harness import Cluster
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    old_member = gateway.log_in(1)
    for replica in range(1, 5):
        cluster.kill("replica", replica)
        if not IS_CONTROL:
            run_admin(cluster, "move-replica", "--id", replica, "--host", f"127.0.0.{20 + replica}")
        cluster.start_all()
    gateway.process.send_signal(signal.SIGHUP)  # The gateway's directory has the new cluster.toml.
    cluster.kill("replica", 0)

    old_member.send_orders(["BUY 1 100"])
    if not old_member.wait_for_messages(1) or cluster.submit(client=3)[0] != 0:
        fail_setup(
            f"the cluster does not commit: {cluster.states()}; the old session is "
            f"{old_member.describe_state()}"
        )
    for attempt in range(3):
        new_member = gateway.log_in(2)
        print(f"login {attempt + 1}: {new_member.describe_state()}; /health {gateway.get_health()}")
        if new_member.is_accepted:
            break
    finish(
        new_member.is_accepted,
        f"expected Login Accepted with 4 of 5 replicas running and the old session trading, "
        f"got {new_member.describe_state()} and /health {gateway.get_health()}",
    )
