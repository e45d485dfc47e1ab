"""A subscriber that reaches 4 healthy memory nodes gets nothing, while orders are acknowledged.

The leader loses its links to memory nodes 3 and 4, so it writes to nodes 0, 1 and 2 on the backup
path. The subscriber loses its link to memory node 0. Four replicas, four memory nodes, the client
and the subscriber all reach each other. An acknowledged order must reach the subscriber within 5 s
(CO1, RD5, RD8). --control kills memory node 0 instead, which is the larger fault.
"""
import argparse
import json
import subprocess
import threading
import time

from cluster_harness import BIN, PIPE, Process, wait_until
from fenceline import Client
from network_cluster import NetworkCluster
from verdict import fail_setup, fail_test, finish

OBSERVATION_SECONDS, SUBSCRIBER_HOST = 40, ("client", 0)

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
arguments = parser.parse_args()
acknowledgment_times, delivery_times = {}, {}


def record_deliveries(process: Process) -> None:
    assert process.stdout is not None
    for line in process.stdout:
        delivery_times[json.loads(line)["slot"]] = time.monotonic()


def commit_orders(client: Client, seconds: float) -> None:
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        if not (slot := client.commit(b"order", timeout=10).slot):
            fail_test("expected an acknowledgment within 5 s, got none in 10 s")
        acknowledgment_times[slot] = time.monotonic()
        time.sleep(0.01)


with NetworkCluster(client_host_count=1) as cluster:
    try:
        cluster.create_network()
    except subprocess.CalledProcessError as error:
        fail_setup(error)
    cluster.start_all()
    subscriber = cluster.popen(
        [
            *cluster.get_prefix(SUBSCRIBER_HOST),
            BIN / "fenceline",
            "tail",
            "--json",
            "--cluster",
            cluster.dir,
        ],
        stdout=PIPE,
    )
    threading.Thread(target=record_deliveries, args=[subscriber], daemon=True).start()
    with Client(cluster.dir, 0) as client:
        commit_orders(client, 2)
        leader = cluster.status()["leader"]
        cluster.drop_packets(
            "leader", cluster.list_links(("replica", leader), peers=[("memory", 3), ("memory", 4)])
        )
        commit_orders(client, 4)
        if not wait_until(lambda: len(delivery_times) == len(acknowledgment_times), 5):
            fail_setup("the subscriber lagged before its link was cut")
        if arguments.control:
            cluster.kill("memory", 0)
        else:
            cluster.drop_packets(
                "subscriber", cluster.list_links(SUBSCRIBER_HOST, peers=[("memory", 0)])
            )
        commit_orders(client, OBSERVATION_SECONDS)
    wait_until(lambda: len(delivery_times) == len(acknowledgment_times), 5)
    status = cluster.status()
    print(
        {
            key: status.get(key)
            for key in ("leader", "term", "path", "committing", "tolerable_failures")
        },
        cluster.states(),
    )
    longest_wait = max(
        delivery_times.get(slot, time.monotonic()) - start_time
        for slot, start_time in acknowledgment_times.items()
    )
    finish(
        longest_wait < 5,
        f"expected each of {len(acknowledgment_times)} acknowledged orders at the subscriber "
        f"within 5 s, got {len(delivery_times)} orders and a wait of {longest_wait:.1f} s",
    )
