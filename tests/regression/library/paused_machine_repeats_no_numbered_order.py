"""Numbered work is delivered exactly once, whatever a former process and its clocks do.

Three `fenceline submit` processes start while the replicas are down, and are paused. All clocks of
the first stop, as in a paused virtual machine, and the wall clocks of the others are an hour ahead
and behind. A successor then delivers half of the same work, and the former processes continue one
after another. With --control they are killed, and new processes do the work.
"""
import json
import signal
import socket
import time

import tomllib
from cluster_harness import PIPE, Cluster, Process, get_program_path
from fenceline import Client
from gateway_support import read_log_records
from verdict import IS_CONTROL, finish

ORDERS = [f"BUY {index % 7} 100" for index in range(2000)]
OFFSET_SHIM = get_program_path("clock_offset_shim")
ENVIRONMENTS = [
    {"LD_PRELOAD": get_program_path("suspension_shim"), "PAUSE_ALL_CLOCKS": "1"},
    {"LD_PRELOAD": OFFSET_SHIM, "CLOCK_OFFSET_SECONDS": "3600"},
    {"LD_PRELOAD": OFFSET_SHIM, "CLOCK_OFFSET_SECONDS": "-3600"},
]


def start_submitter(cluster: Cluster, environment: dict[str, str]) -> Process:
    with open(cluster.root / "orders.txt") as orders:
        arguments = ("submit", "--client", 0, "--first-order-number", 1)
        return cluster.spawn(*arguments, env=environment, stdin=orders, stdout=PIPE, stderr=PIPE)


def start_paused_submitter(cluster: Cluster, environment: dict[str, str]) -> Process:
    """Pauses `fenceline submit` once it has dialed its first replica."""
    replica = tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"][0]
    with socket.create_server(("127.0.0.1", replica["client_port"])) as listener:
        listener.settimeout(10)
        process = start_submitter(cluster, environment)
        with listener.accept()[0]:
            process.send_signal(signal.SIGSTOP)
    return process


with Cluster() as cluster:
    (cluster.root / "orders.txt").write_text("\n".join(ORDERS))
    former_processes = [start_paused_submitter(cluster, values) for values in ENVIRONMENTS]
    time.sleep(3)
    cluster.start_all()
    with Client(cluster.dir, 0, first_order_number=1) as successor:
        successor.commit_all(order.encode() for order in ORDERS[:1000])
    results = []
    for process in former_processes:
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        if IS_CONTROL:
            process = start_submitter(cluster, {})
        output, errors = process.communicate(timeout=60)
        slots = [json.loads(line)["slot"] for line in output.splitlines()]
        results.append((process.returncode, slots == list(range(1, 2001)), errors.strip()))
    payloads = [record["payload"] for record in read_log_records(cluster) if "slot" in record]
    expected_results = [
        (0, True, f"skipped {count} lines that were already delivered")
        for count in (1000, 2000, 2000)
    ]
    finish(
        payloads == ORDERS and results == expected_results,
        f"expected {len(ORDERS)} orders and {expected_results}; got {len(payloads)} and {results}",
    )
