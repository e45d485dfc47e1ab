"""P5: with slow links at two memory nodes, subscribers read the history from the other three.

Memory nodes 0 and 1 each send 10 Mbit/s, like ports that have negotiated the wrong speed, so the
history would take 25 s. Each subscriber starts at a random node. --control limits no link.
"""
import subprocess
import time

from cluster_harness import NULL, SMALL, Cluster
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

SUBSCRIBER_COUNT, MAX_WAIT_SECONDS = 10, 5


def limit_source_ports(ports: list[int]) -> None:
    commands = ["ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb"]
    for number, port in enumerate(ports, 1):
        commands += [
            f"tc class add dev lo parent 1: classid 1:{number} htb rate 10mbit burst 32k",
            f"tc qdisc add dev lo parent 1:{number} tbf rate 10mbit burst 32k latency 50ms",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff "
            f"flowid 1:{number}",
        ]
    for command in commands:
        if subprocess.run(command.split(), stderr=NULL).returncode != 0:
            fail_setup(f"`{command}` failed")


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 4000, size=8000)
    limit_source_ports([] if IS_CONTROL else [cluster.base + 20, cluster.base + 21])
    waits: list[float] = []
    while len(waits) < SUBSCRIBER_COUNT and max(waits, default=0) <= MAX_WAIT_SECONDS:
        start_time = time.monotonic()
        if cluster.spawn("tail", "--no-follow", stdout=NULL).wait() != 0:
            fail_setup("tail failed")
        waits.append(round(time.monotonic() - start_time, 1))
    finish(
        max(waits) <= MAX_WAIT_SECONDS,
        f"expected each subscriber to finish within {MAX_WAIT_SECONDS} s; got {waits}",
    )
