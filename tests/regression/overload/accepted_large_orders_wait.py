"""Beyond the cluster's capacity, no order that the library has accepted may wait 5 s (P5).

200 clients offer 5,000 orders of 8 KiB in 1 s. A limit of 1 Gbit/s for all links together sets the
capacity. With `--control`, they offer 200 orders.
"""
import json

from cluster_harness import BIN, NULL, PIPE, BenchRun, Cluster
from namespace_cluster import run_shell
from verdict import IS_CONTROL, expect_failure, fail_test, finish

expect_failure(is_timing_dependent=True)

WORKLOAD = {
    "clients": 200,
    "client_skew": {"distribution": "zipf", "exponent": 0.8},
    "payload_bytes": [{"size": 8192, "weight": 1}],
    "phases": [
        {"duration_ms": duration_ms, "orders_per_second": rate, "arrival": "poisson"}
        for duration_ms, rate in ((1000, 200 if IS_CONTROL else 5000), (15_000, 10))
    ],
}

run_shell("tc qdisc add dev lo root tbf rate 1gbit burst 256k latency 50ms")
# fenceline-bench judges P5 only on a cluster that it starts itself.
with Cluster() as cluster:
    workload_path, report_path = cluster.root / "workload", cluster.root / "report.json"
    workload_path.write_text(json.dumps(WORKLOAD))
    arguments = ("--workload", workload_path, "--json", report_path, "--tuning=busy_poll_us=0")
    process = cluster.popen([BIN / "fenceline-bench", *arguments], stdout=NULL, stderr=PIPE)
    report = BenchRun(process, report_path).wait_for_report()
    if any(violation["promise"] != "P5" for violation in report["violations"]):
        fail_test(f"expected no safety violation, got {report['violations']}")
    finish(
        not report["violations"],
        f"expected no wait of 5000 ms, got {report['longest_wait_ms']}",
        is_within_ceiling=max(report["longest_wait_ms"].values(), default=0) < 14_000,
    )
