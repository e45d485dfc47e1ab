"""40 subscribers on one host with a link of 100 Mbit/s replay the history. Each must make progress.

A fair share carries about 30,000 slots to each subscriber in DURATION_S. The test requires 1,000
for the median one. `--single` runs one subscriber on 3 Mbit/s instead. `--control` runs 4
subscribers on the link of 100 Mbit/s.
"""
import json
import statistics
import subprocess
import sys
import time

from cluster_harness import is_clean
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, fail_setup, finish

DURATION_S, MIN_SLOT_COUNT = 40, 1000
subscriber_count, megabits_per_second = (
    (4, 100) if IS_CONTROL else (1, 3) if "--single" in sys.argv else (40, 100)
)
with NamespaceCluster(clients=2000) as cluster:
    cluster.start_all()
    if not is_clean(cluster.bench(8, rate=25000, clients=2000, size=256).wait_for_report()):
        fail_setup("the load that writes the history failed")
    namespace_pid = cluster.add_host("consumer", "10.9.0.50")
    cluster.limit_bandwidth("consumer", megabits_per_second)
    output_paths = [cluster.root / f"tail-{index}.out" for index in range(subscriber_count)]
    processes = [
        cluster.spawn_on_host(namespace_pid, "tail", "--no-follow", stdout=path.open("w"))
        for path in output_paths
    ]
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline and any(process.poll() is None for process in processes):
        time.sleep(0.5)
    slot_counts = [path.read_bytes().count(b"\n") for path in output_paths]
    link = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "consumer"]))[0]
    median_count = int(statistics.median(slot_counts))
    finish(
        median_count >= MIN_SLOT_COUNT,
        f"expected at least {MIN_SLOT_COUNT} slots at the median of {subscriber_count} "
        f"subscribers within {DURATION_S} s; got {median_count} ({slot_counts.count(0)} "
        f"subscribers printed nothing, all together {sum(slot_counts)} slots, from "
        f"{link['stats64']['tx']['bytes'] >> 20} MiB received)",
    )
