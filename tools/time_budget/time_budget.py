#!/usr/bin/env python3
"""Runs one workload and prints where its orders wait and what each thread spends its time on.

Usage: tools/time_budget/time_budget.py WORKLOAD [OPTIONS OF fenceline-bench]
It needs the release build, and `perf` with the right to sample all processors. Sampling raises the
latency, so take latency figures from fenceline-bench alone.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

PROGRAM = Path(__file__).parents[2] / "build/release/bin/fenceline-bench"
SAMPLES_PER_SECOND = 1000
SAMPLING_SECONDS = 2
# The loopback interface carries at least this much for each order.
MIN_BYTES_PER_ORDER = 100

# The first pattern that matches "symbol (library)" names the activity.
ACTIVITIES = {
    "poll": r"schedule|syscall_64|x64_sys_call|asynccancel|yield|epoll|ep_poll|fget|fput|fdget"
            r"|get_next_deadline|run_once|should_poll|finish_task_switch|pick_",
    "crypto": r"libcrypto|libsodium|libIPSec|libxxhash",
    "copy": r"__mem(move|set|cpy|cmp)",
    "fault": r"page_fault|user_addr_fault|mm_fault|init_pages|clear_page|huge|memcg",
    "kernel": r"kernel",
    "other": r"",
}

# The outer phases come first. Each is a field of the report, or a histogram of the nodes.
CLIENT_PHASES = {
    "schedule to acknowledgment": "ack_latency_us",
    "schedule to submit": "generator_delay_us",
    "schedule to subscriber": "delivery_latency_us",
}
SERVER_PHASES = {
    "ingress: entry to MACs": "acknowledgment_latency_microseconds",
    "ingress: bundle to decision": "commit_latency_microseconds",
    "write to report": "peer_delay_microseconds:memory",
    "disk sync": "storage_sync_latency_microseconds",
    "decision to MACs": "peer_delay_microseconds:replica",
}


def read_loopback_bytes() -> int:
    return int(Path("/sys/class/net/lo/statistics/rx_bytes").read_text())


def wait_for_load(benchmark: "subprocess.Popen[bytes]", orders_per_second: float) -> None:
    busy_count = 0
    while busy_count < 5 and benchmark.poll() is None:
        start_bytes = read_loopback_bytes()
        time.sleep(0.1)
        is_busy = read_loopback_bytes() - start_bytes > orders_per_second * MIN_BYTES_PER_ORDER / 10
        busy_count = busy_count + 1 if is_busy else 0


def list_processes(benchmark_id: int) -> dict[int, str]:
    """Names the benchmark and the nodes that it has started, by process id."""
    names = {benchmark_id: "bench"}
    listing = subprocess.check_output(["ps", "--ppid", str(benchmark_id), "-o", "pid=,args="])
    for match in re.finditer(r"(\d+) \S+ (\w+) .*--id (\d+)", listing.decode()):
        names[int(match[1])] = f"{match[2]}-{match[3]}"
    return names


def count_samples(data_path: Path, processes: dict[int, str]) -> dict[str, Counter[str]]:
    """Counts the samples of each activity, by thread."""
    script = subprocess.run(
        ["perf", "script", "--input", str(data_path), "--fields", "comm,pid,tid,ip,sym,dso"],
        capture_output=True, check=True, text=True, errors="replace").stdout
    threads: dict[str, Counter[str]] = defaultdict(Counter)
    for match in re.finditer(r"^ *(.*?) +(\d+)/(\d+) +\w+ (.*)$", script, re.MULTILINE):
        name, process_id, thread_id, location = match.groups()
        if int(process_id) in processes:
            activity = next(key for key, text in ACTIVITIES.items() if re.search(text, location))
            thread = "core" if process_id == thread_id else name
            threads[f"{processes[int(process_id)]} {thread}/{thread_id}"][activity] += 1
    return threads


def print_phases(report: dict[str, Any]) -> None:
    print("phase: p50/p90/p99 in us; for the nodes, of the fastest, the median and the slowest")
    for phase, field in CLIENT_PHASES.items():
        print(f"{phase}: {format_quantiles(report[field])}")
    for phase, prefix in SERVER_PHASES.items():
        rows = [row for name, nodes in report["histograms"].items() if name.startswith(prefix)
                for row in nodes.values()]
        # A replica without clients has only a few samples, which say nothing about orders.
        min_count = max((row["count"] for row in rows), default=0) / 100
        rows = sorted((row for row in rows if row["count"] > min_count), key=itemgetter("p99"))
        indexes = sorted({0, len(rows) // 2, len(rows) - 1}) if rows else []
        print(f"{phase}:", *(format_quantiles(rows[index]) for index in indexes))


def format_quantiles(row: dict[str, float]) -> str:
    return "/".join(f"{row[key]:.0f}" for key in ("p50", "p90", "p99"))


def print_threads(threads: dict[str, Counter[str]]) -> None:
    """Prints the busiest thread of each kind, since that one limits the rate."""
    sample_count = SAMPLES_PER_SECOND * SAMPLING_SECONDS
    kinds: dict[str, list[Counter[str]]] = defaultdict(list)
    for name, samples in sorted(threads.items()):
        if samples.total() > sample_count / 20:
            # Replica 0 leads a new cluster.
            kinds[re.sub(r"-\d+|/\d+", "", name.replace("replica-0", "leader"))].append(samples)
    print("threads (count, cores of work): % of the busiest one in", *ACTIVITIES, "sleep")
    for kind, members in kinds.items():
        work = [samples.total() - samples["poll"] for samples in members]
        busiest = members[work.index(max(work))]
        counts = [*(busiest[key] for key in ACTIVITIES), max(sample_count - busiest.total(), 0)]
        print(f"{kind} ({len(members)}, {sum(work) / sample_count:.1f}):",
              *(round(100 * count / sample_count) for count in counts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    arguments, options = parser.parse_known_args()
    phases = json.loads(arguments.workload.read_text())["phases"]
    load_seconds = sum(phase["duration_ms"] for phase in phases) / 1000
    with tempfile.TemporaryDirectory() as directory:
        report_path, data_path = Path(directory, "report.json"), Path(directory, "perf.data")
        command = [PROGRAM, "--workload", arguments.workload, "--json", report_path, *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as benchmark:
            wait_for_load(benchmark, phases[0]["orders_per_second"])
            # Late in the run, the caches are full and retention is active.
            time.sleep(max(load_seconds - SAMPLING_SECONDS - 1, 0) * 3 / 4)
            processes = list_processes(benchmark.pid)
            subprocess.run(["perf", "record", "--all-cpus", "--freq", str(SAMPLES_PER_SECOND),
                            "--output", data_path, "sleep", str(SAMPLING_SECONDS)],
                           capture_output=True, check=True)
        report = json.loads(report_path.read_text())
        threads = count_samples(data_path, processes)
    print(f"{report['achieved_orders_per_second']:.0f} orders/s, {report['steal_percent']}% steal,",
          f"{len(report['violations'])} violations")
    print_phases(report)
    print_threads(threads)


if __name__ == "__main__":
    main()
