"""GW9, RD10: a feed consumer that saves no session name must never get a spliced history.

The operator restores an older backup, trading resumes, and the operator then restores a newer
backup of generation 0. A consumer that started at slot 1 between the restores resumes with a blank
session name. With --control it resumes with the name from Login Accepted.
"""
import time

from cluster_harness import Cluster, run_checked
from gateway_support import Gateway, write_logins
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish


def submit_orders(cluster: Cluster, text: str, order_count: int) -> None:
    run_checked(cluster, "submit", "--client", 2, input=f"{text}\n" * order_count)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[None])
    gateway = Gateway(cluster)
    submit_orders(cluster, "common", 2)
    run_checked(cluster, "backup", "--output", cluster.root / "older")
    submit_orders(cluster, "original", 6)
    run_checked(cluster, "backup", "--output", cluster.root / "newer")
    restore_cluster(cluster, cluster.root / "older")
    submit_orders(cluster, "abandoned", 3)
    time.sleep(2)
    consumer = gateway.log_in_to_feed(None, 1)
    if not consumer.wait_for_messages(5):
        fail_setup(consumer.describe_state())
    restore_cluster(cluster, cluster.root / "newer")
    time.sleep(3)
    resumed = gateway.log_in_to_feed(
        None, consumer.next_number, session_name=consumer.session_name if IS_CONTROL else ""
    )
    resumed.wait_for_messages(3, timeout=3)
    messages = consumer.messages | resumed.messages
    payloads = [message[21:].decode() for message in messages.values()]
    finish(
        resumed.rejection == "S",
        f"expected Login Rejected S at the abandoned position 6; got {resumed.describe_state()} "
        f"and the stream {payloads}",
    )
