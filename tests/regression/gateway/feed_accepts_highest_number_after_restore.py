"""GW6: feed message n is slot n, also for a login that requests the highest sequence number.

After a restore, a member with a blank session name requests number 2^64 - 1, which is beyond the
end. It must be rejected, or accepted at the next slot. With --control there is no restore.
"""
import time

from cluster_harness import Cluster, run_checked
from gateway_support import Gateway, write_logins
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    run_checked(cluster, "submit", "--client", 0, input="first\n")
    if not IS_CONTROL:
        time.sleep(1)
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        restore_cluster(cluster, cluster.root / "backup")
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in_to_feed(None, 2**64 - 1)
    if not member.is_accepted and not member.rejection:
        fail_setup("the login got no answer")
    time.sleep(1)
    run_checked(cluster, "submit", "--client", 0, input="second\n")
    member.wait_for_messages(1)
    slots = {number: int.from_bytes(message[1:9]) for number, message in member.messages.items()}
    finish(
        member.rejection or slots == {2: 2},
        f"expected a rejection, or slot 2 as message 2; got {member.describe_state()} and {slots}",
    )
