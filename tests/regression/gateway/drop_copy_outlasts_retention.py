"""A drop copy keeps its numbers through a restart after retention has removed its last messages.

A gateway that has not read them rejects the login, and never numbers it anew.
"""
from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from gateway_support import Gateway, Member, add_drop_copy, decode_drop_copy, write_logins
from idle_retention import wait_for_removal
from verdict import fail_test, finish

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {2: "answers"})
    add_drop_copy(cluster.dir, "FIRM", [1])
    gateway = Gateway(cluster)
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    wait_for_removal(cluster)
    gateway.stop_process()
    run_checked(cluster, "submit", "--client", 1, input="second\n")

    new_gateway = Gateway(cluster, 1)
    wait_until(lambda: "drop copy FIRM: the index is ready" in new_gateway.read_log(), 30)
    member = Member(new_gateway.feed_port, "FIRM", 1)
    readiness = new_gateway.get_metric('gateway_drop_copy_ready{feed="FIRM"}')
    if "use another gateway" not in "".join(member.debug_texts) or readiness != 0:
        fail_test(f"expected a rejection; got {member.describe_state()} and readiness {readiness}")

    gateway.start_process()
    gateway.wait_until_healthy(60)
    member = Member(gateway.feed_port, "FIRM", 1)
    member.wait_for_messages(6, 30)
    texts = [message[-1] for message in decode_drop_copy(member)]
    expected_texts = ["opened", "first", "closed_by_client", "opened", "second", "closed_by_client"]
    finish(texts == expected_texts, f"expected {expected_texts}; got {texts}")
