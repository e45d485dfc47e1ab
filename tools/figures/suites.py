"""The experiments behind the documented figures, and their targets.

Durability is disk, the default, unless a label says memory.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from math import inf

import measures
from experiments import CapacitySearch, DiskFloor, Experiment, Results, WorkloadRun
from history_growth import MAX_ORDER_COUNT, HistoryGrowth
from runner import Report, make_phases
from tables import Figure, Suite, divide_measures, select_field

PEAK_RATE = 300_000
MEMORY = ("--durability=memory",)
ECHO = ("--target=echo",)
NATS_PROGRAM = "fenceline-nats-bench"
# A hundredth of each default timeout.
TIGHT_TIMEOUTS = ("--tuning", "leader_timeout_us=1000", "abort_timeout_us=400",
                  "ingress_timeout_us=5000")
# A quarter of each default size.
FREQUENT_CHECKPOINTS = ("--tuning", f"checkpoint_interval_bytes={8 * 2**20}",
                        f"segment_bytes={16 * 2**20}")
# A disturbance does not show if it raises a figure by less than this factor.
TOLERANCE = 1.2

P50 = Figure("p50, µs", select_field("ack_latency_us", "p50"))
P99 = Figure("p99, µs", select_field("ack_latency_us", "p99"))
P999 = Figure("p99.9, µs", select_field("ack_latency_us", "p999"))
STEADY_P99 = Figure("steady p99, µs", select_field("phases", 1, "ack_latency_us", "p99"))
GENERATOR_P99 = Figure("generator delay p99, µs", select_field("generator_delay_us", "p99"))
CORES = Figure("server cores", select_field("server_cpu_cores"))
GAP = Figure("longest gap, ms", select_field("longest_ack_gap_ms"))
RECOVERY = Figure("backlog gone, ms", measures.measure_recovery_ms)
RATE = Figure("orders/s", measures.measure_goodput)
CAPACITY = Figure("capacity, orders/s", select_field("capacity"))
QUIET_P99 = Figure("quiet clients' p99, µs", select_field("quiet_client_ack_latency_us", "p99"))
FAIR_SHARE = Figure("lowest fair share", select_field("lowest_fair_share"), minimum=0.5)
LEADER_CHANGES = Figure("leader changes", select_field("leader_changes"), maximum=0)
PEAK_RSS = [Figure(f"peak MiB, {role}", select_field("peak_rss_mib", role), maximum=1024)
            for role in ("replica", "memory")]


def require_rate(offered_rate: int) -> Figure:
    return replace(RATE, minimum=0.99 * offered_rate)


def limit_relative_to(reference: Experiment, figure: Figure, factor: float) -> Figure:
    return replace(
        figure, maximum=lambda results: factor * figure.compute_median(results[reference]))


def compare_phases(title: str, phase_index: int) -> Figure:
    """Returns the ratio of the p99 of a phase to that of the phase before it."""
    current, previous = (select_field("phases", index, "ack_latency_us", "p99")
                         for index in (phase_index, phase_index - 1))
    return Figure(title, divide_measures(current, previous), maximum=TOLERANCE)


def make_peak_suite() -> Suite:
    echo = WorkloadRun("echo floor", "peak", ECHO)
    memory = WorkloadRun("peak, memory", "peak", MEMORY)
    sync = DiskFloor("sync floor")

    def compute_memory_limit(results: Results) -> float:
        return min(500, 2 * P99.compute_median(results[echo]))

    def compute_disk_limit(results: Results) -> float:
        return P99.compute_median(results[memory]) + 2 * P99.compute_median(results[sync])

    return {
        echo: [P50, P99, P999],
        memory: [P50, replace(P99, maximum=compute_memory_limit), replace(P999, maximum=2000),
                 replace(CORES, maximum=16)],
        sync: [P99],
        WorkloadRun("peak", "peak"): [P50, replace(P99, maximum=compute_disk_limit), P999, CORES],
        WorkloadRun("quiet, memory", "quiet", MEMORY): [limit_relative_to(memory, P50, 1)],
        WorkloadRun("idle", "idle"): [
            Figure(f"{role}, % of a core",
                   divide_measures(select_field("cpu_cores", role), lambda _: 0.01), maximum=5)
            for role in ("replica", "memory")],
    }


def make_baseline_suite() -> Suite:
    suite: Suite = {}
    for label, options in (("peak, memory", MEMORY), ("peak", ())):
        baseline = WorkloadRun(f"{label}, baseline", "peak", options, is_baseline=True)
        suite[baseline] = [P50, P99, P999, CORES]
        suite[WorkloadRun(label, "peak", options)] = [
            replace(figure, reference=baseline) for figure in suite[baseline]]
    return suite


def make_targets_suite() -> Suite:
    def change_rate(experiment: WorkloadRun, rate: int) -> WorkloadRun:
        return replace(experiment, label=f"{experiment.label}, {rate:,}/s",
                       overrides=make_phases(rate, 10_000))

    peak = WorkloadRun("peak, memory", "peak", MEMORY)
    few_clients = WorkloadRun("few_clients_2m, memory", "few_clients_2m", MEMORY)
    nodes_down = WorkloadRun("peak, memory, two nodes down", "peak", MEMORY, {
        **make_phases(PEAK_RATE, 5000, 10_000),
        "faults": [{"at_ms": 100, "action": "kill", "targets": ["follower", "memory:1"]}]})
    targets = {
        WorkloadRun("peak", "peak"): replace(P99, maximum=1100),
        peak: replace(P99, maximum=300),
        WorkloadRun("one_client, memory", "one_client", MEMORY): replace(P99, maximum=150),
        WorkloadRun("twice_peak, memory", "twice_peak", MEMORY): replace(P99, maximum=700),
        change_rate(peak, 1_200_000): replace(P99, maximum=2000),
        few_clients: replace(P99, maximum=1000),
        change_rate(few_clients, 3_000_000): replace(P99, maximum=1000),
        WorkloadRun("peak, memory, 15,000 clients", "peak", MEMORY, {"clients": 15_000}):
            replace(P99, maximum=800),
        WorkloadRun("read_heavy, memory", "read_heavy", MEMORY): limit_relative_to(peak, P99, 2),
        WorkloadRun("news_burst, memory", "news_burst", MEMORY): replace(P99, maximum=5000),
        nodes_down: replace(STEADY_P99, maximum=limit_relative_to(peak, P99, 1.5).maximum),
        WorkloadRun("leader_crash", "leader_crash"): replace(GAP, maximum=10),
        WorkloadRun("leader_pause", "leader_pause"): replace(GAP, maximum=60),
    }
    suite: Suite = {}
    for experiment, figure in targets.items():
        baseline = replace(experiment, label=f"{experiment.label}, baseline", is_baseline=True)
        suite[baseline] = [replace(figure, maximum=inf)]
        suite[experiment] = [replace(figure, reference=baseline), P50, P999, GENERATOR_P99, CORES]
    return suite


def make_rate_suite() -> Suite:
    crash_only = (*MEMORY, "--max-byzantine-replicas=0")
    replay = WorkloadRun("replay during peak", "peak", replay_at_ms=12_000,
                         overrides=make_phases(PEAK_RATE, 12_000, 1000, 2000))
    return {
        WorkloadRun("one_client, echo floor", "one_client", ECHO): [P99],
        WorkloadRun("one_client, memory, f = 0", "one_client", crash_only):
            [P50, replace(P99, maximum=110)],
        WorkloadRun("one_client, memory", "one_client", MEMORY): [P50, replace(P99, maximum=200)],
        WorkloadRun("few_clients_2m, memory", "few_clients_2m", MEMORY):
            [require_rate(2_000_000), P50, replace(P99, maximum=1000)],
        WorkloadRun("twice_peak, memory", "twice_peak", MEMORY):
            [require_rate(2 * PEAK_RATE), replace(P99, maximum=5000)],
        WorkloadRun("twice_peak", "twice_peak"):
            [require_rate(2 * PEAK_RATE), replace(P99, maximum=5000)],
        replay: [Figure("replayed orders/s", select_field("concurrent_replay", "orders_per_second"),
                        minimum=3_000_000),
                 compare_phases("p99 during / before", 1)],
    }


def make_failover_suite() -> Suite:
    crash_figures = [replace(GAP, maximum=35), replace(RECOVERY, maximum=200)]
    pause_phases = make_phases(PEAK_RATE, 6000, 1000, 1000, 4000)
    backup_phases = make_phases(PEAK_RATE, 8000, 7000)
    fast_path = WorkloadRun("peak", "peak", overrides=backup_phases)
    return {
        WorkloadRun("leader_crash", "leader_crash"): crash_figures,
        WorkloadRun("leader_crash, memory", "leader_crash", MEMORY): crash_figures,
        WorkloadRun("leader_crash, NATS at 20,000/s", "leader_crash", program=NATS_PROGRAM,
                    overrides=make_phases(20_000, 20_000)): [GAP],
        WorkloadRun("leader_pause", "leader_pause", overrides=pause_phases):
            [replace(GAP, maximum=200), replace(LEADER_CHANGES, maximum=1),
             compare_phases("p99 after / before resuming", 2)],
        WorkloadRun("two_liars", "two_liars"):
            [replace(GAP, maximum=500), replace(RECOVERY, maximum=2000)],
        fast_path: [STEADY_P99],
        WorkloadRun("backup_at_peak", "backup_at_peak", overrides=backup_phases):
            [require_rate(PEAK_RATE), limit_relative_to(fast_path, STEADY_P99, 2.5)],
        WorkloadRun("peak, timeouts / 100", "peak", TIGHT_TIMEOUTS):
            [Figure("worst second, % of rate", measures.measure_lowest_rate_percent, minimum=90)],
    }


def make_isolation_suite() -> Suite:
    peak = WorkloadRun("peak, memory", "peak", MEMORY)
    no_storm = WorkloadRun("3,800 clients, memory", "reconnect_storm", MEMORY, {"faults": []})
    others_p999 = Figure("connected clients' p99.9, µs",
                         select_field("connected_client_ack_latency_us", "p999"))
    return {
        peak: [P999],
        WorkloadRun("4 times the checkpoints and segments", "peak", MEMORY + FREQUENT_CHECKPOINTS):
            [limit_relative_to(peak, P999, TOLERANCE)],
        no_storm: [others_p999],
        WorkloadRun("reconnect_storm, memory", "reconnect_storm", MEMORY):
            [limit_relative_to(no_storm, others_p999, TOLERANCE)],
        WorkloadRun("busy_client, memory", "busy_client", MEMORY):
            [P99, QUIET_P99, FAIR_SHARE, LEADER_CHANGES],
        WorkloadRun("burst", "burst"):
            [P99, Figure("aborts", select_field("aborts"), maximum=0), LEADER_CHANGES],
    }


def make_scaling_suite() -> Suite:
    experiments = [WorkloadRun(f"{name}, memory", name, MEMORY)
                   for name in ("peak", "many_clients", "large_orders", "eight_subscribers")]
    experiments += [WorkloadRun(f"{count} + {count} nodes, memory", "peak",
                                (*MEMORY, f"--replicas={count}", f"--memory-nodes={count}"))
                    for count in (3, 7, 9)]
    return {experiment: [P50, P99, CORES] for experiment in experiments}


def make_load_suite() -> Suite:
    rates = (10_000, 30_000, 100_000, 300_000, 600_000, 1_200_000)
    curves = [(WorkloadRun("echo floor", "peak", ECHO), rates),
              (WorkloadRun("memory", "peak", MEMORY), rates),
              (WorkloadRun("disk", "peak"), rates),
              (WorkloadRun("NATS JetStream", "peak", program=NATS_PROGRAM), rates[:4])]
    return {replace(curve, overrides=make_phases(rate, 5000)):
            [replace(P99, title=f"p99 at {rate:,}/s, µs")]
            for curve, curve_rates in curves for rate in curve_rates}


def make_overload_suite() -> Suite:
    return {CapacitySearch("peak at 3 times its capacity", "peak", overload_factor=3): [
        CAPACITY, RATE,
        Figure("rate / capacity", divide_measures(RATE.measure, CAPACITY.measure), minimum=0.9),
        FAIR_SHARE, LEADER_CHANGES, *PEAK_RSS]}


def make_maximum_suite() -> Suite:
    return {CapacitySearch("few_clients_2m, memory", "few_clients_2m", MEMORY):
            [replace(CAPACITY, minimum=2_000_000)]}


def make_history_suite() -> Suite:
    def list_figures(title: str, name: str) -> list[Figure]:
        def extrapolate_value(report: Report) -> float:
            short, long = report["short"], report["long"]
            slope = max(0, long[name] - short[name]) / (long["orders"] - short["orders"])
            return float(long[name] + slope * (MAX_ORDER_COUNT - long["orders"]))

        reference = Figure(f"{title}: short", select_field("short", name))
        return [reference,
                replace(limit_relative_to(experiment, reference, TOLERANCE),
                        title=f"{title}: long", measure=select_field("long", name)),
                Figure(f"{title}: linear to 2 billion", extrapolate_value)]

    experiment = HistoryGrowth("history")
    return {experiment: [
        *(Figure(f"orders: {size}", select_field(size, "orders")) for size in ("short", "long")),
        Figure("disk bytes per order", select_field("long", "disk_bytes_per_order")),
        *list_figures("restart, ms", "restart_ms"), *list_figures("seek, ms", "seek_ms"),
        *list_figures("memory node, MiB", "memory_rss_mib"),
        *list_figures("replica, MiB", "replica_rss_mib")]}


def make_soak_suite() -> Suite:
    def list_figures(title: str, list_levels: Callable[[Report], list[float]],
                     limit_percent: float = 10) -> list[Figure]:
        return [Figure(f"{title}, minute 2", lambda report: list_levels(report)[0]),
                Figure("largest change, %",
                       lambda report: measures.measure_largest_change_percent(list_levels(report)),
                       minimum=-limit_percent, maximum=limit_percent)]

    def list_batch_sizes(report: Report) -> list[float]:
        return [1 / count for count in measures.list_counts_per_order(report, "batches")]

    # The workload kills replica-4.
    nodes = [f"replica-{index}" for index in range(4)] + [f"memory-{index}" for index in range(5)]
    return {WorkloadRun("soak", "soak", ("--retention-bytes=1GiB",)): [
        Figure("unacknowledged", lambda report: float(report["offered"] - report["acknowledged"]),
               maximum=0),
        Figure(LEADER_CHANGES.title, LEADER_CHANGES.measure), GAP, *PEAK_RSS,
        *list_figures("sent bytes per order",
                      partial(measures.list_counts_per_order, counter="sent_bytes")),
        *list_figures("orders per batch", list_batch_sizes, limit_percent=inf),
        *(figure for node in nodes for figure in list_figures(
            f"MiB of {node}", partial(measures.list_mean_rss, node=node)))]}


SUITES: dict[str, Callable[[], Suite]] = {
    "peak": make_peak_suite,
    "baseline": make_baseline_suite,
    "targets": make_targets_suite,
    "rate": make_rate_suite,
    "failover": make_failover_suite,
    "isolation": make_isolation_suite,
    "scaling": make_scaling_suite,
    "load": make_load_suite,
    "overload": make_overload_suite,
    "maximum": make_maximum_suite,
    "history": make_history_suite,
    "soak": make_soak_suite,
}
