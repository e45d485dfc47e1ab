"""GW11: a drop copy continues if retention has removed no slot and no session event that it lacks.

The gateway indexes every slot and event, and stops. The log stays idle, and retention removes
batches that hold nothing. With --control retention removes nothing.
"""
from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from gateway_support import Gateway, Member, add_drop_copy, decode_drop_copy, write_logins
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {2: "messages"}, engines=[9])
    add_drop_copy(cluster.dir, "FIRM", [1])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    if not Member(gateway.feed_port, "FIRM", 1).wait_for_messages(3, 30):
        fail_setup("the drop copy did not start")
    gateway.stop_process()
    wait_for_checkpoint(cluster)
    if not IS_CONTROL:
        wait_for_removal(cluster)

    gateway.start_process()
    gateway.wait_until_healthy(60)
    run_checked(cluster, "submit", "--client", 1, input="second\n")
    wait_until(lambda: gateway.get_metric('gateway_drop_copy_ready{feed="FIRM"}'), 10)
    member = Member(gateway.feed_port, "FIRM", 1)
    member.wait_for_messages(6, 10)
    texts = [message[-1] for message in decode_drop_copy(member)]
    expected_texts = ["opened", "first", "closed_by_client", "opened", "second", "closed_by_client"]
    print([line[28:] for line in gateway.read_log().splitlines() if "retention" in line])
    print("the account with messages is", gateway.log_in(2, 1).describe_state())
    finish(
        texts == expected_texts,
        f"expected {expected_texts}; got {texts} and a login that is {member.describe_state()}",
    )
