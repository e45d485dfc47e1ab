"""Runs cases alternately. A case is WORKLOAD[@RATE][,OPTION]...; see run_case for the options."""
import json, os, subprocess, sys, tempfile, time
from pathlib import Path
from statistics import median
ROOT = Path(__file__).resolve().parents[1]
def run_case(case, duration_ms):
    head, *options = case.split(",")
    name, _, rate = head.partition("@")
    workload = json.loads((ROOT / f"workloads/{name}.json").read_text())
    program = ROOT / "build/release/bin/fenceline-bench"
    environment, arguments, tuning, durability = dict(os.environ), [], [], "memory"
    for option in options:
        key, _, value = option.partition("=")
        if key == "disk": durability = key
        elif key == "ms": duration_ms = int(value)
        elif key == "bin": program = Path(value) / "fenceline-bench"
        elif key == "old": program = Path(os.environ["OLD"]) / "build/release/bin/fenceline-bench"
        elif key == "clients": workload["clients"] = int(value)
        elif key == "short":
            for phase in workload["phases"]: phase["duration_ms"] = min(phase["duration_ms"], 700)
        elif key.startswith("X_"): environment[key] = value
        elif key.startswith("--"): arguments.append(option)
        elif key not in ("down", "timeline"): tuning.append(option)
    if len(workload["phases"]) == 1 and not workload["faults"]:
        if duration_ms: workload["phases"][0]["duration_ms"] = duration_ms
        if rate: workload["phases"][0]["orders_per_second"] = int(rate) * 1000
    if "down" in options:
        workload["phases"].insert(0, workload["phases"][0] | {"duration_ms": 2500})
        workload["faults"] = [{"at_ms": 100, "action": "kill", "targets": ["follower", "memory:1"]}]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "w").write_text(json.dumps(workload))
        result = subprocess.run([program, "--workload", directory + "/w", "--json", directory + "/r", "--durability", durability, *arguments, *(["--tuning", *tuning] if tuning else [])], env=environment, capture_output=True, text=True)
        try: return json.loads(Path(directory, "r").read_text())
        except Exception: return result.stderr[-100:]
def format_report(case, r):
    if isinstance(r, str): return "FAILED " + r
    a = (r["phases"][-1] if "down" in case else r)["ack_latency_us"]
    text = f"{a['p50']:.0f}/{a['p99']:.0f}/{a['p999']:.0f} w{median(t['p99_us'] for t in r['timeline']):.0f} g{r.get('generator_delay_us', {}).get('p99', 0):.0f} c{r.get('server_cpu_cores', 0):.1f} s{r['steal_percent']:.2f}"
    if r["faults"] or r.get("leader_changes") or r.get("aborts") or r["offered"] > 1e8: text += f" gap{r['longest_ack_gap_ms']:.1f} L{r['leader_changes']} A{r['aborts']} max{r['ack_latency_us']['max']/1000:.0f} wait{max(r.get('longest_wait_ms', {}).values(), default=0):.0f}"
    if r["violations"]: text += " V" + "".join({v["promise"] for v in r["violations"]})
    if r["offered"] != r["acknowledged"]: text += f" U{r['offered'] - r['acknowledged']}"
    if "replay" in case: text += f" R{r['concurrent_replay']['orders_per_second']/1e3:.0f}k/{r['final_replay']['orders_per_second']/1e3:.0f}k"
    if "news" in case: text += " P" + "/".join(f"{p['ack_latency_us']['p99']/1000:.1f}" for p in r["phases"])
    if "timeline" in case: text += " " + " ".join(f"{t['p99_us']:.0f}" for t in r["timeline"])
    return text
if __name__ == "__main__":
    for index, case in enumerate(sys.argv[2:]):
        start_time = time.time()
        print(index if os.environ.get("TERSE") else case, format_report(case, run_case(case, int(sys.argv[1]))), f"t{time.time() - start_time:.0f}", flush=True)
