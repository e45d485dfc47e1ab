"""A feed login for a slot that retention has removed is rejected, and learns the first kept one.

With --control retention removes nothing, and the login gets slot 1.
"""
import re

from cluster_harness import SMALL, Cluster
from gateway_support import Gateway, fill_log, write_logins
from verdict import IS_CONTROL, fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    fill_log(cluster, removed_slot=0 if IS_CONTROL else 1)
    first_slot = 1
    if not IS_CONTROL:
        member = gateway.log_in_to_feed(sequence_number=1)
        match = re.search(r"first retained slot is (\d+)", "".join(member.debug_texts))
        if member.rejection != "S" or not match:
            member.wait_for_messages(1)
            fail_test(f"expected Login Rejected S with a slot; got {member.describe_state()}")
        first_slot = int(match[1])
    member = gateway.log_in_to_feed(sequence_number=first_slot)
    finish(
        member.wait_for_messages(1, 30) and member.first_number == first_slot,
        f"expected messages from slot {first_slot}; got {member.describe_state()}",
    )
