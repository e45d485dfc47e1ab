"""Orders that are submitted after an outage of the memory nodes get timestamps from the start of
that outage.

A client submits its wall clock time as an order every 10 ms. Three memory nodes stop for
OUTAGE_SECONDS. A timestamp may be about 5 s behind (CO12); the script allows 7 s, and judges only
orders submitted after the repair. --control stops two nodes.
"""
import argparse
import json
import signal
import time

from cluster_harness import Cluster
from fenceline import Client
from verdict import fail_setup, finish

OUTAGE_SECONDS, MAX_LAG_SECONDS = 20, 7

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--outage-count", type=int, default=2)
arguments = parser.parse_args()


def submit_orders(client: Client, seconds: float, label: str) -> None:
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        client.submit(f"{label} {time.time_ns()}".encode())
        next_time = time.monotonic() + 0.01
        while (timeout := next_time - time.monotonic()) > 0:
            client.poll(timeout)


with Cluster() as cluster:
    cluster.start_all()
    nodes = [cluster.nodes["memory", i] for i in range(2 if arguments.control else 3)]
    with Client(cluster.dir, 0) as client:
        submit_orders(client, 2, "before")
        for _ in range(arguments.outage_count):
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            submit_orders(client, OUTAGE_SECONDS, "during")
            for node in nodes:
                node.send_signal(signal.SIGCONT)
            submit_orders(client, 4, "after")
        if not client.flush(20):
            fail_setup("orders are pending 20 s after the repair")
    code, output, errors = cluster.run("tail", "--json", "--no-follow")
    if code != 0:
        fail_setup(f"tail exited with {code}: {errors}")
    lags: dict[str, list[float]] = {"before": [], "during": [], "after": []}
    for record in map(json.loads, output.splitlines()):
        label, submit_time = record["payload"].split()
        lags[label].append((int(submit_time) - record["timestamp_ns"]) / 1e9)
    for label, values in lags.items():
        print(
            f"{label} the outage: {len(values)} orders, "
            f"{sum(lag > MAX_LAG_SECONDS for lag in values)} stamped over {MAX_LAG_SECONDS} s "
            f"before their submission, at most {max(values):.1f} s"
        )
    finish(
        max(lags["after"]) <= MAX_LAG_SECONDS,
        "expected timestamps at most about 5 s before the submission, got "
        f"{max(lags['after']):.1f} s for an order submitted after the repair",
    )
