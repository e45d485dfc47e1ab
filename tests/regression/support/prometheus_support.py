"""Runs Prometheus with packaging/alerts.yml against a cluster of cluster_harness."""
import json
import shutil
from pathlib import Path

from cluster_harness import HTTP, NULL, Cluster, JsonObject, wait_until
from standby_site import StandbySite
from verdict import fail_setup

RULES_PATH = Path(__file__).parents[3] / "packaging/alerts.yml"
ADDRESS = "127.0.0.1:9090"


def list_active_site_jobs(cluster: Cluster) -> dict[str, list[int]]:
    return {
        "fenceline-replica": [cluster.base + 30 + index for index in range(5)],
        "fenceline-memory": [cluster.base + 40 + index for index in range(5)],
    }


def list_standby_jobs(site: StandbySite) -> dict[str, list[int]]:
    return {
        f"fenceline-standby-{kind}": [
            site.cluster.base + 100 + offset + index for _, index in site.list_servers(kind)
        ]
        for kind, offset in (("replica", 30), ("memory", 40), ("mirror", 80))
    }


def call_api(path: str) -> JsonObject:
    try:
        return dict(json.load(HTTP.open(f"http://{ADDRESS}/api/v1/{path}", timeout=10))["data"])
    except OSError:
        return {}


def start_prometheus(cluster: Cluster, ports_by_job: dict[str, list[int]]) -> None:
    """Uses the unchanged rules, the label cluster="main" and intervals of 1 s."""
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [
            {
                "job_name": job,
                "static_configs": [
                    {
                        "labels": {"cluster": "main"},
                        "targets": [f"127.0.0.1:{port}" for port in ports],
                    }
                ],
            }
            for job, ports in ports_by_job.items()
        ],
    }
    (cluster.root / "prometheus.yml").write_text(json.dumps(configuration))
    shutil.copy(RULES_PATH, cluster.root)
    cluster.popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus",
         f"--web.listen-address={ADDRESS}"],
        cwd=cluster.root, stderr=NULL,
    )
    target_count = sum(map(len, ports_by_job.values()))

    def has_scraped_all_targets() -> bool:
        targets = call_api("targets").get("activeTargets", [])
        return [target["health"] for target in targets].count("up") == target_count

    if not wait_until(has_scraped_all_targets, 40):
        fail_setup(f"Prometheus did not scrape all {target_count} targets")


def list_alerts(states: tuple[str, ...] = ("firing",)) -> list[str]:
    """Returns `name{role or instance}` of each alert in one of `states`."""
    return sorted(
        "{}{{{}}}".format(
            alert["labels"]["alertname"],
            alert["labels"].get("role") or alert["labels"].get("instance", ""),
        )
        for alert in call_api("alerts").get("alerts", [])
        if alert["state"] in states
    )
