"""A drop copy whose first_slot has not been committed survives a stop that outlasts retention.

Its index has missed no slot. The control run keeps the history.
"""
from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from gateway_support import Gateway, Member, add_drop_copy, decode_drop_copy, write_logins
from idle_retention import wait_for_removal
from verdict import IS_CONTROL, fail_setup, finish

EXPECTED_TEXTS = ["second", "closed_by_client"]


def read_drop_copy(gateway: Gateway) -> tuple[list[str], str]:
    wait_until(lambda: gateway.get_metric('gateway_drop_copy_ready{feed="FIRM"}'), 60)
    member = Member(gateway.feed_port, "FIRM", 1)
    member.wait_for_messages(len(EXPECTED_TEXTS))
    return [message[-1] for message in decode_drop_copy(member)], member.describe_state()


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    write_logins(cluster.dir, {2: "answers"})
    add_drop_copy(cluster.dir, "FIRM", [1], first_slot=2)
    gateway = Gateway(cluster)
    if not wait_until(lambda: gateway.get_metric('gateway_drop_copy_ready{feed="FIRM"}'), 30):
        fail_setup("the drop copy did not become ready")
    gateway.stop_process()
    if not IS_CONTROL:
        wait_for_removal(cluster)
    gateway.start_process()
    run_checked(cluster, "submit", "--client", 1, input="second\n")
    texts, state = read_drop_copy(gateway)
    finish(texts == EXPECTED_TEXTS, f"expected {EXPECTED_TEXTS}; got {texts}, {state}")
