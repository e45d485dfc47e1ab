#!/usr/bin/python3
"""Tests every rule of packaging/alerts.yml with promtool, in every environment of ENVIRONMENTS.

Cluster `a` has the rule's fault, and exactly the expected alerts must fire. The environments add a
standby, a healthy second cluster, and replicas that export every metric that a rule reads.
"""
import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

RULES_PATH = Path(__file__).resolve().parents[3] / "packaging/alerts.yml"
RULES_TEXT = RULES_PATH.read_text()

# The values are promtool's notation, with one sample a minute. The alerts are read at minute 6.
ZERO, ONE, RISING = "0x6", "1x6", "0+2x6"


class Series(NamedTuple):
    cluster: str
    # The job's name after "fenceline-".
    kind: str
    node_id: int
    metric: str
    labels: str = ""

    def format_selector(self) -> str:
        instance = f"{self.cluster}-{self.kind}-{self.node_id}"
        target = f'job="fenceline-{self.kind}", instance="{instance}"'
        name = self.metric if self.metric == "up" else f"fenceline_{self.metric}"
        return f'{name}{{cluster="{self.cluster}", {target}, {self.labels}}}'


Samples = dict[Series, str]
NODE_COUNTS = {"replica": 5, "memory": 5, "mirror": 2, "gateway": 2}
STANDBY_NODE_COUNTS = {"standby-replica": 5, "standby-memory": 5, "standby-mirror": 2}
DISK_VALUES = {"disk_full": ZERO, "disk_space_low": ZERO, "disk_available_bytes": "1000x6"}
REPLICA_VALUES = {
    'tolerable_failures role="replica"': "2x6",
    'tolerable_failures role="memory"': "2x6",
    "fast_path": ONE,
    'leader_changes_total cause="timeout"': ZERO,
    'lies_detected_total kind="equivocation"': ZERO,
    'lies_detected_total kind="censorship"': ZERO,
}
MIRROR_VALUES = {
    **DISK_VALUES, "current": ONE, "lag_seconds": ZERO, "archive_lag_seconds": ZERO,
    "archive_failing": ZERO, "archive_gaps_total": ZERO,
}
# What a healthy process exports. A standby's replicas reach each other, and have no epoch.
HEALTHY_VALUES = {
    "replica": {**REPLICA_VALUES, "committing": ONE},
    "memory": {**DISK_VALUES, "committing": ONE, "unarchived_bytes": ZERO},
    "mirror": MIRROR_VALUES,
    "gateway": {
        "gateway_healthy": ONE,
        'gateway_drop_copy_ready feed="FIRM"': ONE,
        'gateway_logins_total result="failed"': ZERO,
    },
    "standby-replica": {
        **REPLICA_VALUES, "committing": ZERO, "fast_path": ZERO,
        'tolerable_failures role="memory"': ZERO,
    },
    "standby-memory": {**DISK_VALUES, "committing": ZERO},
    "standby-mirror": MIRROR_VALUES,
}


def make_samples(
    kind: str, node_ids: Iterable[int], values_by_metric: dict[str, str], cluster: str = "a"
) -> Samples:
    """A key of `values_by_metric` is a metric's name, optionally with a space and its labels."""
    return {
        Series(cluster, kind, node_id, *metric.split(" ", 1)): values
        for node_id in node_ids
        for metric, values in values_by_metric.items()
    }


def make_healthy_nodes(cluster: str, node_counts: dict[str, int]) -> Samples:
    samples: Samples = {}
    for kind, count in node_counts.items():
        samples |= make_samples(kind, range(count), {"up": ONE, **HEALTHY_VALUES[kind]}, cluster)
    return samples


def make_standby(cluster: str) -> Samples:
    return make_healthy_nodes(cluster, STANDBY_NODE_COUNTS) | make_samples(
        "memory", range(5), {"standby_mirrors": "2x6"}, cluster
    )


def remove_targets(samples: Samples) -> Samples:
    """Service discovery drops the targets of `samples` after minute 2."""
    return {series: re.sub(r"x6$", "x2 stale", values) for series, values in samples.items()}


def make_lies(values: str) -> Samples:
    """Replica 4 and the standby's replica 4 export `values` for every metric of the rules.

    Each series exists twice, with different values of the label `severity`, which every rule
    overwrites. A rule that kept both would fail, because its alerts would have equal labels.
    """
    metrics = {"up", *re.findall(r"fenceline_(\w+)", RULES_TEXT)}
    # Every value that a rule selects a label by.
    labels = {'other="1"'} | {
        f'{name}="{value}"'
        for name, pattern in re.findall(r'(\w+)(?:=|=~|!=|!~)"([^"]+)"', RULES_TEXT)
        for value in pattern.split("|")
        if name != "job"
    }
    lies = {
        f'{metric} {label}, severity="{severity}"': values
        for metric in metrics for label in labels for severity in "xy"
    }
    return make_samples("replica", [4], lies) | make_samples("standby-replica", [4], lies)


class Fault(NamedTuple):
    samples: Samples
    # The alert that the fault tests comes first.
    expected_alerts: list[str]
    cluster: str = "a"


def make_fault(alert: str, kind: str, node_count: int, metric: str, values: str) -> Fault:
    return Fault(make_samples(kind, range(node_count), {metric: values}), [alert])


NO_STANDBY = make_samples("memory", range(5), {"standby_mirrors": "2x2 0x3"})
FAULTS = {
    "none": Fault({}, []),
    "no progress": make_fault("NotCommitting", "memory", 5, "committing", ZERO),
    "no spare replica": make_fault(
        "NoFailureTolerance", "replica", 3, 'tolerable_failures role="replica"', ZERO),
    "no spare memory node": make_fault(
        "NoFailureTolerance", "replica", 3, 'tolerable_failures role="memory"', ZERO),
    "lie": make_fault(
        "LieDetected", "replica", 1, 'lies_detected_total kind="equivocation"', RISING),
    "censorship": make_fault(
        "LeaderLate", "replica", 1, 'lies_detected_total kind="censorship"', RISING),
    "hung disk": make_fault("DiskFailed", "memory", 1, 'state state="disk_hung"', ONE),
    "full disk": make_fault("DiskFull", "mirror", 1, "disk_full", ONE),
    "low disk": make_fault("DiskFilling", "memory", 1, "disk_space_low", ONE),
    "filling disk": make_fault("DiskFilling", "memory", 1, "disk_available_bytes", "1000-10x6"),
    "dead node": make_fault("NodeDown", "memory", 1, "up", ZERO),
    "backup path": make_fault("OnBackupPath", "replica", 3, "fast_path", ZERO),
    "leader changes": make_fault(
        "LeaderUnstable", "replica", 3, 'leader_changes_total cause="timeout"', RISING),
    "lagging mirror": make_fault("MirrorLagging", "mirror", 1, "lag_seconds", "5x6"),
    "no current mirror": make_fault("NoCurrentMirror", "mirror", 2, "current", ZERO),
    "lagging standby": Fault(
        make_standby("a") | make_samples("standby-mirror", range(2), {"lag_seconds": "5x6"}),
        ["StandbyBehind"]),
    "lagging archive": make_fault("ArchiveLagging", "mirror", 1, "archive_lag_seconds", "99x6"),
    "failing archive of the standby": Fault(
        make_standby("a") | make_samples("standby-mirror", [0], {"archive_failing": ONE}),
        ["ArchiveLagging"]),
    "held history": make_fault("ArchiveFillsDisk", "memory", 1, "unarchived_bytes", "200x6"),
    "archive gap": make_fault("ArchiveGap", "mirror", 1, "archive_gaps_total", ONE),
    "no healthy gateway": Fault(
        make_samples("gateway", range(2), {"gateway_healthy": ZERO}),
        ["NoHealthyGateway", "GatewayUnhealthy"]),
    "unhealthy gateway": make_fault("GatewayUnhealthy", "gateway", 1, "gateway_healthy", ZERO),
    "no drop copy": make_fault(
        "DropCopyUnavailable", "gateway", 1, 'gateway_drop_copy_ready feed="FIRM"', ZERO),
    "failing logins": make_fault(
        "GatewayLoginsFailing", "gateway", 1, 'gateway_logins_total result="failed"', RISING),
    "no cluster label": Fault(make_healthy_nodes("", {"memory": 1}), ["ClusterLabelMissing"], ""),
    "added cluster label": Fault(remove_targets(make_healthy_nodes("", NODE_COUNTS)), []),
    "vanished cluster": Fault(
        remove_targets(make_healthy_nodes("c", {"replica": 5, "memory": 5})),
        ["NotCommitting"], "c"),
    "vanished mirrors": Fault(
        remove_targets(make_healthy_nodes("a", {"mirror": 2})), ["NoCurrentMirror"]),
    "vanished gateways": Fault(
        remove_targets(make_healthy_nodes("a", {"gateway": 2})), ["NoHealthyGateway"]),
    "vanished standby": Fault(
        make_standby("a") | remove_targets(make_healthy_nodes("a", STANDBY_NODE_COUNTS)),
        ["StandbyBehind"]),
    "promoted or removed standby": Fault(
        remove_targets(make_healthy_nodes("a", STANDBY_NODE_COUNTS)) | NO_STANDBY, []),
}

SECOND_CLUSTER = make_healthy_nodes("b", NODE_COUNTS) | make_standby("b")
ENVIRONMENTS: dict[str, Samples] = {
    "one cluster": {},
    "a standby": make_standby("a"),
    "a second cluster": SECOND_CLUSTER,
    **{
        f"liars that export {values}": make_standby("a") | SECOND_CLUSTER | make_lies(values)
        for values in (ZERO, ONE, "1e9+1e9x6", "NaN " * 7)
    },
}

# A replica can always accuse another, or claim to be down. Those alerts name it.
FIRING_ALERTS = """group by (alertname, cluster) (ALERTS{alertstate="firing"} unless ALERTS{
    instance=~"a-(standby-)?replica-4", alertname=~"Fenceline(LieDetected|LeaderLate|NodeDown)"})"""


def make_test(name: str, samples: Samples, fault: Fault) -> dict[str, object]:
    expected_samples = [
        {"labels": f'{{alertname="Fenceline{alert}"{cluster_label}}}', "value": 1}
        for cluster_label in [f', cluster="{fault.cluster}"' if fault.cluster else ""]
        for alert in fault.expected_alerts
    ]
    return {
        "name": name,
        "interval": "1m",
        "input_series": [
            {"series": series.format_selector().replace('cluster="", ', ""), "values": values}
            for series, values in (samples | fault.samples).items()
        ],
        "promql_expr_test": [
            {"expr": FIRING_ALERTS, "eval_time": "6m", "exp_samples": expected_samples}
        ],
    }


def list_failures(fault_name: str) -> str:
    """Returns promtool's output if the fault fires other alerts than expected, and otherwise ''."""
    healthy_cluster = make_healthy_nodes("a", NODE_COUNTS)
    tests = [
        make_test(f"{fault_name}, with {name}", healthy_cluster | samples, FAULTS[fault_name])
        for name, samples in ENVIRONMENTS.items()
    ]
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"rule_files": [str(RULES_PATH)], "evaluation_interval": "1m", "tests": tests},
                  file)
        file.flush()
        result = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True,
                                text=True)
    return f"{fault_name}: {result.stdout}{result.stderr}" if result.returncode != 0 else ""


def main() -> None:
    tested_alerts = {fault.expected_alerts[0] for fault in FAULTS.values() if fault.expected_alerts}
    alerts = {name.removeprefix("Fenceline") for name in re.findall(r"alert: *(\S+)", RULES_TEXT)}
    if alerts != tested_alerts:
        sys.exit(f"FAULTS and {RULES_PATH} differ in the alerts {sorted(alerts ^ tested_alerts)}")
    with ThreadPoolExecutor(2) as executor:
        if failures := "".join(executor.map(list_failures, FAULTS)):
            sys.exit(failures)
    print(f"{len(alerts)} rules, {len(FAULTS)} faults and {len(ENVIRONMENTS)} environments passed")


if __name__ == "__main__":
    main()
