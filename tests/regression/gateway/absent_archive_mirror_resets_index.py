"""A gateway keeps its index while the only mirror that has its next slot is down.

The other mirror has no archive. The control run leaves the archiving mirror running.
"""
from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, wait_until
from gateway_support import Gateway, Member, add_drop_copy, fill_log, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10
SESSION_MESSAGE_COUNT = ORDER_COUNT + 2


def read_drop_copy(message_count: int) -> Member:
    wait_until(lambda: gateway.get_metric('gateway_drop_copy_ready{feed="FIRM"}'), 20)
    member = Member(gateway.feed_port, "FIRM", 1)
    member.wait_for_messages(message_count)
    return member


def has_reported_stream_error() -> bool:
    log = gateway.read_log()
    return "before they were indexed" in log or "the archive of mirror-1" in log


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    run_admin(cluster, "add-mirror", "--id", 0, "--host", "127.0.0.1")
    start_archiving_mirror(cluster, 1, archive)
    cluster.start("mirror", 0)
    write_logins(cluster.dir, {2: "messages"}, engines=[9])
    add_drop_copy(cluster.dir, "FIRM", [1])
    gateway = Gateway(cluster, options=("--threads", 1, "--source", "mirrors"))
    cluster.submit(ORDER_COUNT, client=1)
    if len(read_drop_copy(SESSION_MESSAGE_COUNT).messages) != SESSION_MESSAGE_COUNT:
        fail_setup("the drop copy did not start")
    gateway.stop_process()
    cluster.submit(ORDER_COUNT, client=1)
    fill_log(cluster, removed_slot=100)
    wait_for_archived_slot(cluster, archive, cluster.status()["last_slot"], 60)
    if not wait_until(lambda: cluster.status()["mirrors"][0].get("first_slot", 0) > 100, 60):
        fail_setup("mirror 0 has not removed slot 100")

    if not IS_CONTROL:
        cluster.kill("mirror", 1)
    gateway.start_process()
    if not IS_CONTROL:
        if not wait_until(has_reported_stream_error, 60):
            fail_setup("the gateway has reported no error")
        cluster.start("mirror", 1)
    member = read_drop_copy(2 * SESSION_MESSAGE_COUNT)
    finish(
        len(member.messages) == 2 * SESSION_MESSAGE_COUNT,
        f"expected {2 * SESSION_MESSAGE_COUNT} messages; got {len(member.messages)}, "
        f"{member.describe_state()} and health {gateway.get_health()}",
    )
