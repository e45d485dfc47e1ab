"""Trading stops for good although 3 replicas and 3 memory nodes reach each other.

Two replicas and memory node 4 crash. Then the link between one follower and memory node 3 is cut.
The leader and the other follower still reach a fast quorum, so the leader never takes the backup
path; the third replica can decide nothing. No order may wait 5 s (CO1, CO3). --control kills memory
node 3 instead, which is the larger fault.
"""
import argparse
import subprocess
import time

from fenceline import Client
from network_cluster import NetworkCluster
from verdict import fail_setup, finish

OBSERVATION_SECONDS = 40

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
arguments = parser.parse_args()


def measure_longest_wait(client: Client, seconds: float) -> float:
    """Commits one order at a time, and returns the longest wait; an unfinished order counts until
    the end.
    """
    end_time, longest_wait = time.monotonic() + seconds, 0.0
    while (start_time := time.monotonic()) < end_time:
        client.submit(b"order")
        client.flush(max(end_time - start_time, 6))
        longest_wait = max(longest_wait, time.monotonic() - start_time)
        client.poll(0.01)
    return longest_wait


with NetworkCluster() as cluster:
    try:
        cluster.create_network()
    except subprocess.CalledProcessError as error:
        fail_setup(error)
    cluster.start_all()
    with Client(cluster.dir, 0) as client:
        leader = cluster.status()["leader"]
        for i in [i for i in range(5) if i != leader][-2:]:
            cluster.kill("replica", i)
        cluster.kill("memory", 4)
        if (wait := measure_longest_wait(client, 6)) > 5:
            fail_setup(f"an order waited {wait:.1f} s before the link was cut")
        status = cluster.status()
        followers = [
            ("replica", i)
            for i in range(5)
            if i != status["leader"] and cluster.nodes["replica", i].poll() is None
        ]
        if arguments.control:
            cluster.kill("memory", 3)
        else:
            cluster.drop_packets("link", cluster.list_links(("memory", 3), peers=followers[1:]))
        print(
            f"leader {status['leader']} on the {status['path']} path;",
            "killed memory node 3"
            if arguments.control
            else f"cut memory node 3 from {followers[1:]}",
        )
        longest_wait = measure_longest_wait(client, OBSERVATION_SECONDS)
        status = cluster.status()
        print(
            {
                key: status.get(key)
                for key in ("term", "round", "path", "committing", "tolerable_failures")
            },
            cluster.states(),
        )
        is_pending = not client.flush(0)
        if is_pending:
            cluster.kill("memory", 3)
            start_time = time.monotonic()
            print(
                f"after memory node 3 was killed too: committed={client.flush(10)} in "
                f"{time.monotonic() - start_time:.1f} s"
            )
        finish(
            longest_wait < 5,
            f"expected no order to wait 5 s, got a wait of {longest_wait:.1f} "
            f"s{' and no acknowledgment' if is_pending else ''}",
        )
