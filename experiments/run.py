#!/usr/bin/env python3
"""Runs variants of a workload, each given as "NAME WORKLOAD SECONDS [X_SWITCH=V | tuning=V | disk]..."."""
import collections
import json
import os
import subprocess
import sys

lines = []
for variant in sys.argv[1:]:
    name, workload_name, seconds, *settings = variant.split()
    workload = json.load(open(f"workloads/{workload_name}.json"))
    workload["phases"][0]["duration_ms"] = int(float(seconds) * 1000)
    workload["faults"] = workload["faults"][:1]
    json.dump(workload, open("w.json", "w"))
    environment = dict(os.environ, **dict(s.split("=") for s in settings if s.startswith("X_")))
    tuning = [f"--tuning={s}" for s in settings if s[0].islower() and "=" in s]
    durability = "disk" if "disk" in settings else "memory"
    command = ["build/release/bin/fenceline-bench", "--workload=w.json", "--json=r.json"]
    subprocess.run([*command, f"--durability={durability}", *tuning], env=environment, capture_output=True)
    if not os.path.exists("r.json"):
        continue
    report = json.load(open("r.json"))
    os.remove("r.json")
    latency = report["ack_latency_us"]
    windows = [int(window["p99_us"]) for window in report["timeline"]]
    worst = sorted(enumerate(windows), key=lambda pair: -pair[1])[:3]
    lines.append(
        f"{name} {latency['p50']:.0f}/{latency['p99']:.0f}/{latency['p999']:.0f}"
        f" w{sorted(windows)[len(windows) // 2]} c{report['server_cpu_cores']:.1f}"
        f" g{report['longest_ack_gap_ms']:.0f} s{report['steal_percent']:.2f} "
        + ",".join(f"{index}:{value}" for index, value in worst)
    )
    if "X_TRACE" in environment:
        stalls = [line.split() for line in open(environment["X_TRACE"])]
        os.remove(environment["X_TRACE"])
        end = max(float(stall[0]) for stall in stalls)
        totals = collections.Counter()
        for stall in stalls:
            cause = "fault" if int(stall[8]) else "sleep" if int(stall[10]) else "preempt" if int(stall[12]) else "work" if int(stall[6]) else "idle"
            totals[f"{int((end - float(stall[0])) / 1000)}s{stall[1][:4]}-{cause}"] += int(stall[4]) / 1000
        lines.append(" ".join(f"{key}:{value:.0f}" for key, value in sorted(totals.most_common(24))))
print("\n".join(lines))
