"""Three followers, three memory nodes and the leader are each paused for 300 ms under load. A
replica's log names exactly those nodes.
"""
import re
import signal
import time

from cluster_harness import Cluster, is_clean, wait_until
from verdict import fail_test, finish


def check_pause(cluster: Cluster, kind: str, indexes: list[int], cause: str) -> None:
    """Pauses the nodes of `kind` with `indexes`, and expects a log line with them and `cause`."""
    offsets = [len(cluster.log("replica", index)) for index in range(5)]
    for index in indexes:
        cluster.nodes[kind, index].send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    for index in indexes:
        cluster.nodes[kind, index].send_signal(signal.SIGCONT)
    names = ", ".join(f"{kind}-{index}" for index in indexes)
    pattern = rf"slow commit near slot \d+: \d+ ms, mostly waiting for {cause} \({names}\)"

    def read_new_lines() -> str:
        return "".join(cluster.log("replica", index)[offsets[index]:] for index in range(5))

    if not wait_until(lambda: re.search(pattern, read_new_lines()), 5):
        fail_test(f"expected {pattern} in a replica's log, got:\n{read_new_lines()}")
    # A replica logs only the slowest commit of each second.
    time.sleep(1.2)


def measure_wait_seconds(cluster: Cluster, leader: int) -> float:
    """Returns the total time for which the other replicas have blamed `leader`."""
    name = f'slow_commit_wait_seconds_total{{node="replica-{leader}"}}'
    return sum(cluster.metrics("replica", index)[name] for index in range(5) if index != leader)


# A stall of the machine's disk would be a second, slower cause.
with Cluster("--durability", "memory") as cluster:
    cluster.start_all()
    load = cluster.bench(seconds=6, rate=2000, clients=16)
    followers = sorted(set(range(5)) - {cluster.status()["leader"]})
    check_pause(cluster, "replica", followers[:3], "the MACs of other replicas")
    check_pause(cluster, "memory", [0, 2, 3], "the writes of memory nodes")
    leader = cluster.status()["leader"]
    initial_seconds = measure_wait_seconds(cluster, leader)
    check_pause(cluster, "replica", [leader], "this process")
    # The followers wait only for their timeout, so another commit can take that second's line.
    if (seconds := measure_wait_seconds(cluster, leader) - initial_seconds) < 0.02:
        fail_test(f"expected that the followers blame the leader for 0.02 s, got {seconds} s")
    report = load.wait_for_report()
    finish(is_clean(report), f"expected no violation, got {report['violations']}")
