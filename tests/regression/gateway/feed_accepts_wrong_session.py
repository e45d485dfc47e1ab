"""The feed port must reject the session name of another cluster with `S` (GW11, GW9). `--control`
uses a name that is not hexadecimal.
"""
from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    cluster.submit(5)
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    session_name = "OTHERSITE" if IS_CONTROL else "0123456789"
    members = [gateway.log_in_to_feed(None, number, session_name=session_name) for number in (0, 1)]
    finish(
        all(member.rejection == "S" for member in members),
        f"expected Login Rejected S for session {session_name} at the numbers 0 and 1, got "
        f"{[(member.describe_state(), member.session_name) for member in members]}",
    )
