"""GW2, GW9: feed logins share a subscriber, and each gets exactly the slots from its start on.

Each login for new messages directly follows an acknowledgment. One member stops reading until the
shared buffer has discarded its next slot; with --control it keeps reading.
"""
import os

from cluster_harness import Cluster
from fenceline import Client
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_test, finish

MEMBER_COUNT = 20

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {}, feeds=[None])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)

    def count_descriptors() -> int:
        return len(os.listdir(f"/proc/{gateway.process.pid}/fd"))

    payloads = [b"%d" % number for number in range(MEMBER_COUNT)]
    members, initial_descriptor_count = [], count_descriptors()
    with Client(cluster.dir, 0) as client:
        for payload in payloads:
            slot = client.commit(payload).slot
            members.append(gateway.log_in_to_feed())
            if members[-1].first_number != slot + 1:
                fail_test(f"expected a start at {slot + 1}; got {members[-1].describe_state()}")
        descriptor_count = count_descriptors() - initial_descriptor_count
        if descriptor_count > 3 * MEMBER_COUNT:
            fail_test(f"{MEMBER_COUNT} logins hold {descriptor_count} descriptors")
        for member in members[2:]:
            member.log_out()
        # Slot 1 precedes the shared buffer, and slot 5 is in it.
        members[2:] = [gateway.log_in_to_feed(None, slot) for slot in (1, 5)]
        members[0].is_reading = IS_CONTROL
        payloads += [(b"%d" % number).ljust(8000) for number in range(12_000)]
        client.commit_all(payloads[MEMBER_COUNT:])
    for member in reversed(members):
        member.is_reading = True
        expected = dict(list(enumerate(payloads, 1))[(member.first_number or 1) - 1:])
        member.wait_for_messages(len(expected), 120)
        if {slot: message[21:] for slot, message in member.messages.items()} != expected:
            fail_test(f"{len(member.messages)} messages differ; {member.describe_state()}")
    first_numbers = [member.first_number for member in members]
    finish(first_numbers == [2, 3, 1, 5], f"expected starts at 2, 3, 1 and 5; got {first_numbers}")
