#!/usr/bin/env python3
"""Measures a standby's lag under load, and the pause and the backfill of a planned promotion.

Each site has its own network namespace, and fenceline-machine-emulator delays the packets between
them. It needs root and `scripts/build all`, and prints one JSON object.
"""
import argparse
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
BIN = ROOT / "build/release/bin"
ACTIVE_HOST, STANDBY_HOST = "10.1.0.1", "10.1.0.2"
MIRROR_METRICS_PORTS = (7580, 7581, 7582)
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Command = list[object]


def run_command(command: Command, input: str = "") -> str:
    arguments = list(map(str, command))
    result = subprocess.run(arguments, input=input, text=True, check=True, stdout=subprocess.PIPE)
    return result.stdout


def start_process(command: Command, **options: Any) -> subprocess.Popen[bytes]:
    """The process ends with the process namespace."""
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, **options)


def wait_until(predicate: Callable[[], object], subject: str) -> None:
    deadline = time.monotonic() + 300
    while not predicate():
        if time.monotonic() > deadline:
            sys.exit(f"timeout while waiting for {subject}")
        time.sleep(0.1)


def connect_sites(round_trip_ms: int) -> Command:
    """Returns the prefix that runs a command at the standby site."""
    holder = start_process(["unshare", "--net", "sleep", "infinity"])
    own_namespace = os.readlink("/proc/self/ns/net")
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, "the namespace")
    standby_prefix: Command = ["nsenter", "--target", holder.pid, "--net"]
    run_command(["ip", *f"link add wan type veth peer name wan netns {holder.pid}".split()])
    active_prefix: Command = []
    for number, prefix in ((1, active_prefix), (2, standby_prefix)):
        run_command(
            [*prefix, "ip", "-batch", "-"],
            f"link set lo up\naddress add 10.0.0.{number}/24 dev wan\nlink set wan mtu 1600 up\n"
            f"tuntap add tunnel0 mode tun\naddress add 10.1.0.{number}/24 dev tunnel0\n"
            "link set tunnel0 mtu 1500 txqueuelen 10000 up\n",
        )
        options = ("--packet-cost-us=0", "--steal-percent=0", f"--delay-us={round_trip_ms * 500}")
        start_process([*prefix, BIN / "fenceline-machine-emulator", *options])
    return standby_prefix


def start_servers(directory: Path, prefix: Command) -> None:
    for key_path in directory.glob("keys/*-*.key"):
        kind, index = key_path.stem.split("-", 1)
        if kind in ("memory", "replica", "mirror"):
            with open(directory / f"{key_path.stem}.log", "w") as log:
                command = [*prefix, BIN / "fenceline", kind, "--id", index, "--cluster", directory]
                start_process(command, stderr=log)


def read_status(directory: Path) -> dict[str, Any]:
    command = [BIN / "fenceline", "status", "--json", "--cluster", directory]
    return dict(json.loads(subprocess.run(list(map(str, command)), capture_output=True).stdout))


def read_lag(port: int) -> float:
    page = HTTP.open(f"http://{STANDBY_HOST}:{port}/metrics").read().decode()
    return float(re.findall(r"^fenceline_lag_seconds (\S+)$", page, re.M)[0])


def sample_lags(duration: float) -> dict[str, float]:
    """Reads the mirrors in turn."""
    lags: list[float] = []
    end_time = time.monotonic() + duration
    while time.monotonic() < end_time:
        lags += map(read_lag, MIRROR_METRICS_PORTS)
    lags.sort()
    return {"sample_count": len(lags), "p50": lags[len(lags) // 2], "max": lags[-1]}


def measure_promotion(directory: Path, prefix: Command, client: int) -> dict[str, float]:
    """The pause is the longest time between the acknowledgments of consecutive `submit` calls."""
    cluster = ("--cluster", directory)
    submit = list(map(str, [BIN / "fenceline", "submit", "--client", client, *cluster]))
    acknowledgment_times: list[float] = []
    is_done = threading.Event()

    def submit_orders() -> None:
        while not is_done.is_set():
            if subprocess.run(submit, input=b"probe\n", capture_output=True).returncode == 0:
                acknowledgment_times.append(time.monotonic())

    probe = threading.Thread(target=submit_orders, daemon=True)
    probe.start()
    wait_until(lambda: acknowledgment_times, "the first probe")
    start_time = time.monotonic()
    run_command([*prefix, BIN / "fenceline", "admin", "promote", "--site", "west", *cluster])
    end_time = time.monotonic()
    wait_until(lambda: acknowledgment_times[-1] > end_time, "an order at the new site")
    is_done.set()
    wait_until(
        lambda: all(node["state"] == "healthy" for node in read_status(directory)["memory_nodes"]),
        "the backfill",
    )
    return {
        "command": end_time - start_time,
        "pause": max(end - start for start, end in itertools.pairwise(acknowledgment_times)),
        "backfill": time.monotonic() - end_time,
    }


def measure_standby(options: argparse.Namespace, work_directory: Path) -> dict[str, Any]:
    run_command(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"])
    standby_prefix = connect_sites(options.round_trip_ms)
    workload = json.loads((ROOT / "workloads/peak.json").read_text())
    workload["phases"][0] |= {
        "duration_ms": (options.seconds + 5) * 1000,
        "orders_per_second": options.orders_per_second,
    }
    (work_directory / "workload.json").write_text(json.dumps(workload))
    directory = work_directory / "cluster"
    run_command(
        [BIN / "fenceline", "init", directory, f"--clients={workload['clients'] + 1}"]
        + [f"--replica-hosts={ACTIVE_HOST}", f"--memory-hosts={ACTIVE_HOST}"]
    )
    run_command(
        [BIN / "fenceline", "admin", "--cluster", directory, "add-standby", "--site=west"]
        + [f"--replica-hosts={STANDBY_HOST}", f"--memory-hosts={STANDBY_HOST}"]
    )
    start_servers(directory, [])
    start_servers(directory / "sites/west", standby_prefix)
    wait_until(lambda: read_status(directory)["standby"]["current"], "the standby")
    load = ("--cluster", directory, "--workload", work_directory / "workload.json")
    start_process([BIN / "fenceline-bench", *load], stderr=subprocess.DEVNULL)
    wait_until(lambda: read_status(directory)["last_slot"], "the load")
    first_slot, start_time = read_status(directory)["last_slot"], time.monotonic()
    lags = sample_lags(options.seconds)
    status = read_status(directory)
    operator_prefix = [] if options.promote_from_active_site else standby_prefix
    return {
        "orders_per_second": (status["last_slot"] - first_slot) / (time.monotonic() - start_time),
        "slot_count": status["last_slot"],
        "lag_seconds": lags,
        "promotion_seconds": measure_promotion(directory, operator_prefix, workload["clients"]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=10, help="Load before the promotion")
    parser.add_argument("--orders-per-second", type=int, default=300_000)
    parser.add_argument("--round-trip-ms", type=int, default=40)
    parser.add_argument("--promote-from-active-site", action="store_true")
    parser.add_argument("--work-directory", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.work_directory:
        print(json.dumps(measure_standby(options, options.work_directory)))
        return
    with tempfile.TemporaryDirectory() as work_directory:
        namespaces = ["setpriv", "--pdeathsig=KILL"]
        namespaces += ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        command = [*namespaces, sys.executable, *sys.argv, "--work-directory", work_directory]
        sys.exit(subprocess.run(command).returncode)


if __name__ == "__main__":
    main()
