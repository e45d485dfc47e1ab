"""A gateway and a Python subscriber that have only a named key file follow a rotation.

Retention then removes the rotation from the history, and a new process starts from a checkpoint.
"""
import json
import shutil

from cluster_harness import SMALL, Cluster
from gateway_support import Gateway, fill_log, run_admin, write_logins
from verdict import fail_setup, finish

from fenceline import ErrorCode, FencelineError, Subscriber

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_admin(cluster, "add-subscriber", "--name", "edge")
    directory = cluster.root / "edge"
    secrets = shutil.ignore_patterns("data", "subscriber.key", "operator*")
    shutil.copytree(cluster.dir, directory, ignore=secrets)
    write_logins(directory, {1: "answers"}, feeds=[None])
    options = ("--threads", 1, "--subscriber", "edge")
    gateway = Gateway(cluster, options=options, directory=directory)
    member, feed = gateway.log_in(1, 1), gateway.log_in_to_feed(None, 1)
    member.send_orders(["before"])
    if not member.wait_for_messages(1, 60):
        fail_setup(member.describe_state())
    run_admin(cluster, "rotate-stream-key", "--no-wait")
    member.send_orders(["after"])
    if not (member.wait_for_messages(2, 60) and feed.wait_for_messages(2, 60)):
        finish(False, f"member: {member.describe_state()}; feed: {feed.describe_state()}")
    with Subscriber(directory, name="edge", should_follow=False) as subscriber:
        payloads = [order.payload for order in subscriber.iterate_orders()]

    fill_log(cluster, removed_slot=3)
    last_slot = json.loads(cluster.submit(client=2, timeout=60)[1])["slot"]
    with Subscriber(directory, last_slot, name="edge", should_follow=False) as subscriber:
        payloads += [order.payload[:2] for order in subscriber.iterate_orders()]

    error_code = None
    try:
        with Subscriber(cluster.dir, last_slot, should_follow=False) as subscriber:
            payloads += [order.payload for order in subscriber.iterate_orders()]
    except FencelineError as error:
        error_code = error.code
    finish(
        payloads == [b"before", b"after", b"0x"] and error_code == ErrorCode.UNAUTHORIZED,
        f"the payloads are {payloads}, and the shared key got {error_code}",
    )
