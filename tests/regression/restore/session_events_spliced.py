"""RD10, RD6: a subscriber at the last shared slot continues with session events from two histories.

Between the backup and the loss, sessions open and close but no order commits. With --control
nothing happens there.
"""
import json
import time
from typing import Any

from cluster_harness import PIPE, Cluster, run_checked, wait_until
from fenceline import Client
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish


def collect_events(text: str) -> list[tuple[Any, ...]]:
    records = [json.loads(line) for line in text.splitlines()]
    return [
        (record["event"], record["client"], record["cause"], record["timestamp_ns"])
        for record in records
        if "event" in record
    ]


with Cluster() as cluster:
    cluster.start_all()
    first_client = Client(cluster.dir, client_id=1)
    first_client.commit(b"order")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    output_path = cluster.root / "subscriber.out"
    subscriber = cluster.spawn(
        "tail", "--events", "--json", stdout=open(output_path, "w"), stderr=PIPE
    )
    if not IS_CONTROL:
        second_client = Client(cluster.dir, client_id=2)
        second_client.wait_until_ready()
        first_client.close_session()
    time.sleep(1)
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven").strip())
    commit_orders(cluster, 1, size=10, client=3)
    if not wait_until(
        lambda: subscriber.poll() is not None or '"slot": 2' in output_path.read_text(), 10
    ):
        fail_setup("the subscriber neither continued nor failed")
    if subscriber.poll() is not None:
        errors = subscriber.communicate()[1].strip()
        finish(
            subscriber.returncode == 1 and "generation" in errors and not IS_CONTROL,
            "expected one history, or an error that names the generation; got exit code "
            f"{subscriber.returncode} and {errors!r}",
        )
    time.sleep(0.5)
    live_events = collect_events(output_path.read_text())
    kept_events = collect_events(run_checked(cluster, "tail", "--events", "--json", "--no-follow"))
    print("live subscriber:", [event[:3] for event in live_events])
    print("new subscriber: ", [event[:3] for event in kept_events])
    abandoned_events = [event[:3] for event in live_events if event not in kept_events]
    finish(
        not abandoned_events,
        f"expected only events of the kept history, or an error; got also {abandoned_events} and "
        "no error",
    )
