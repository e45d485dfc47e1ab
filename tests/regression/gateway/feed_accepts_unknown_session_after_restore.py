"""GW9: after a restore, a feed login for new slots must be rejected if no session had its name.

The name stands for a generation between the first and the current one. With --control it is the
name from before the restore, which shares a slot with the current session.
"""
import time

from cluster_harness import Cluster, run_checked
from gateway_support import Gateway, write_logins
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    run_checked(cluster, "submit", "--client", 0, input="first\nsecond\n")
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    first_name = gateway.log_in_to_feed(None, 0).session_name
    gateway.stop_process()
    time.sleep(1)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    restore_cluster(cluster, cluster.root / "backup")
    gateway.start_process()
    gateway.wait_until_healthy(60)
    current_name = gateway.log_in_to_feed(None, 0).session_name
    if not first_name or not current_name or int(first_name, 16) ^ int(current_name, 16) < 2:
        fail_setup(f"no name lies between {first_name!r} and {current_name!r}")

    name = first_name if IS_CONTROL else f"{int(first_name, 16) ^ 1:010x}"
    member = gateway.log_in_to_feed(None, 0, session_name=name)
    if not IS_CONTROL:
        finish(member.rejection == "S", f"expected a rejection; got {member.describe_state()}")
    run_checked(cluster, "submit", "--client", 0, input="third\n")
    member.wait_for_messages(1, 30)
    payloads = {number: message[21:] for number, message in member.messages.items()}
    finish(
        payloads == {3: b"third"} and member.session_name == current_name,
        f"expected slot 3 in session {current_name}; got {payloads} and {member.describe_state()}",
    )
