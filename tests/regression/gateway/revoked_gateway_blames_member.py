"""A gateway whose own subscriber key is revoked must not tell members that their key is."""
from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, run_admin, write_logins
from verdict import fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "messages"}, feeds=[None], engines=[9])
    gateway = Gateway(cluster)
    run_admin(cluster, "rotate-stream-key", "--no-wait")
    if not wait_until(lambda: "revoked the shared key" in gateway.read_log(), 60):
        fail_setup("the gateway did not log its revocation")
    logins = [gateway.log_in(1), gateway.log_in_to_feed()]
    states = [login.describe_state() for login in logins]
    finish(
        not any(login.is_accepted for login in logins) and "key of this login" not in str(states),
        f"expected rejections that do not name the member's key; got {states}",
    )
