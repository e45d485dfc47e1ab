"""Pauses three memory nodes for 2 s under a load in which some orders have a short timeout."""
import resource
import signal
import time
from typing import NamedTuple

from cluster_harness import NODES, PIPE, Cluster, get_program_path
from verdict import fail_setup


class Sample(NamedTuple):
    """One second of one load process. The times count from the repair."""

    time: float
    committed_count: float
    refused_count: float
    pending_count: float
    oldest_submission_time: float


def record_outage(
    cluster: Cluster,
    client_count: int,
    process_count: int,
    rate: int,
    short_fraction: float,
    short_timeout_ms: int,
    seconds: int,
) -> list[Sample]:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster.start_all()
    share = client_count // process_count
    command = (get_program_path("submit_mixed_timeouts"), cluster.dir)
    load = (rate / process_count, short_fraction, short_timeout_ms, seconds)
    drivers = [
        cluster.popen([*command, index * share, share, *load], stdout=PIPE)
        for index in range(process_count)
    ]
    outputs = [process.stdout for process in drivers if process.stdout]
    if any(output.readline() != "ready\n" for output in outputs):
        fail_setup("the sessions did not open")
    time.sleep(4)
    for node in NODES[:3]:
        cluster.nodes[node].send_signal(signal.SIGSTOP)
    time.sleep(2)
    for node in NODES[:3]:
        cluster.nodes[node].send_signal(signal.SIGCONT)
    repair_time = time.monotonic()
    rows = [list(map(float, line.split())) for output in outputs for line in output]
    if any(process.wait() for process in drivers):
        fail_setup("a driver failed")
    print(f"term {cluster.status().get('term')}; {cluster.states()}")
    return [
        Sample(row[0] - repair_time, row[1], row[2], row[3], row[4] - repair_time) for row in rows
    ]


def get_longest_wait(samples: list[Sample]) -> float:
    return max(sample.time - max(sample.oldest_submission_time, 0) for sample in samples)
