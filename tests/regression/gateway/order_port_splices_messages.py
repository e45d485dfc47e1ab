"""RD10: after a restore, a blank session name must not resume at an abandoned engine message.

Messages 3 to 5 are abandoned, and the engine then sends five others. --control resumes with the
session name of the last Login Accepted.
"""
from cluster_harness import Cluster, run_checked, wait_until
from fenceline import Client
from gateway_support import Gateway, write_logins
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, fail_test, finish


def send_messages(payload: bytes, message_count: int) -> None:
    with Client(cluster.dir, 9) as engine:
        for _ in range(message_count):
            engine.submit_message(1, payload)
        engine.flush()


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    send_messages(b"kept", 2)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    send_messages(b"abandoned", 3)
    if not member.wait_for_messages(5, 60):
        fail_setup(f"the messages did not arrive: {member.describe_state()}")
    restore_cluster(cluster, cluster.root / "backup")
    send_messages(b"new", 5)
    if not wait_until(lambda: gateway.log_in(1).first_number == 8, 60):
        fail_setup("the gateway did not index the new history")
    replay = gateway.log_in(1, 1)
    if gateway.log_in(1, 6, session_name=replay.session_name).first_number != 6:
        fail_test(f"the new name did not resume after a replay that is {replay.describe_state()}")
    resumed = gateway.log_in(1, 6, session_name=member.session_name if IS_CONTROL else "")
    finish(resumed.rejection == "S", f"expected Login Rejected S; got {resumed.describe_state()}")
