"""After a restore, a drop copy omits the abandoned session events and has a new session name."""
import shutil

from cluster_harness import Cluster, run_checked, wait_until
from gateway_support import (
    Gateway,
    Member,
    add_drop_copy,
    decode_drop_copy,
    run_admin,
    write_logins,
)
from verdict import fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {2: "answers"})
    add_drop_copy(cluster.dir, "FIRM", [1, 2])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    old_copy = Member(gateway.feed_port, "FIRM", 1)
    run_checked(cluster, "submit", "--client", 1, input="kept\n")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    # The restore abandons these two events, and no slot.
    gateway.log_in(2).log_out()
    if not old_copy.wait_for_messages(5, 30):
        fail_setup(f"got only {decode_drop_copy(old_copy)}")
    gateway.stop_process()

    for node in range(5):
        cluster.kill("memory", node)
    for node in range(5):
        shutil.rmtree(cluster.dir / "data" / f"memory-{node}")
        run_checked(cluster, "restore", "--id", node, "--input", cluster.root / "backup")
        cluster.start("memory", node)
    wait_until(lambda: cluster.states().count("waiting") == 5, 10)
    run_admin(cluster, "accept-loss")
    run_checked(cluster, "submit", "--client", 1, input="new\n")
    gateway.start_process()
    wait_until(lambda: gateway.get_metric('gateway_drop_copy_ready{feed="FIRM"}'), 30)

    resumed_copy = Member(gateway.feed_port, "FIRM", 6, old_copy.session_name)
    replay = Member(gateway.feed_port, "FIRM", 1)
    replay.wait_for_messages(6, 30)
    texts = [message[-1] for message in decode_drop_copy(replay)]
    expected_texts = ["opened", "kept", "closed_by_client", "opened", "new", "closed_by_client"]
    finish(
        resumed_copy.rejection == "S" and texts == expected_texts,
        f"expected a rejection and {expected_texts}; got {resumed_copy.describe_state()}, {texts}",
    )
