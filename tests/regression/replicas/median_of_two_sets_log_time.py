"""CO12: with max_byzantine_replicas = 0, one host's wrong clock must not set the log's time.

The cluster has 3 hosts, each with a replica and a memory node. All nodes stop. Hosts 0 and 1
return, and the clock of host 0 is then 1 hour ahead. Its replica starts 3 s before the other.
With --all-hosts host 2 returns too, and the result depends on the order of the ping replies.
With --control only the replica has that clock, and memory node 0 has a correct one.
"""
import sys
import time

from cluster_harness import Cluster, get_program_path, wait_until
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": "3600",
}
HOST_COUNT = 3 if "--all-hosts" in sys.argv else 2
NODES = [(kind, index) for kind in ("memory", "replica") for index in range(3)]

with Cluster("--replicas=3", "--memory-nodes=3", "--max-byzantine-replicas=0") as cluster:
    for node in NODES:
        cluster.start(*node)
    if cluster.submit(timeout=20)[0] != 0:
        fail_setup("the cluster does not commit")
    for node in NODES:
        cluster.kill(*node)
    for index in range(HOST_COUNT):
        cluster.start("memory", index, env={} if IS_CONTROL or index else CLOCK_ENVIRONMENT)
    time.sleep(1)
    cluster.start("replica", 0, env=CLOCK_ENVIRONMENT)
    if not wait_until(lambda: cluster.status().get("committing"), 30):
        fail_setup("replica 0 does not commit")
    time.sleep(3)
    for index in range(1, HOST_COUNT):
        cluster.start("replica", index)
    time.sleep(3)
    if cluster.submit()[0] != 0:
        fail_setup("the restarted cluster does not commit")
    acknowledgment_time = time.time()
    record = [record for record in read_log_records(cluster) if "payload" in record][-1]
    lead = round(record["timestamp_ns"] / 1e9 - acknowledgment_time, 1)
    finish(lead <= 2.5, f"expected a timestamp at most 2 s ahead; got {lead} s")
