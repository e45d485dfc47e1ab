"""Prometheus runs the packaged configuration against a trading cluster. Every query of the
dashboard returns a number, and every metric that the dashboard or an alert names exists.
"""
import json
import math
import re
import shutil
import time
import urllib.error
import urllib.parse
from pathlib import Path
from typing import Any

from cluster_harness import HTTP, NULL, Cluster, run_checked, wait_until
from gateway_support import Gateway, add_drop_copy, write_logins
from verdict import fail_setup, fail_test, finish

PACKAGING_DIRECTORY = Path(__file__).parents[3] / "packaging"
PROMETHEUS_ADDRESS = "127.0.0.1:9090"


def call_api(path: str, **parameters: str) -> Any:
    """Returns the `data` of the reply, or None while Prometheus starts."""
    url = f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
    try:
        return json.load(HTTP.open(url, timeout=10))["data"]
    except urllib.error.HTTPError as error:
        if error.code != 503:
            fail_test(f"Prometheus rejects {parameters}: {error.read().decode()}")
    except OSError:
        pass
    return None


def has_number(query: str) -> bool:
    data = call_api("query", query=query) or {"result": []}
    return any(math.isfinite(float(series["value"][1])) for series in data["result"])


def start_prometheus(cluster: Cluster, gateway: Gateway) -> None:
    """Changes only the addresses and the intervals of the configuration."""

    def get_address(match: re.Match[str]) -> str:
        port = gateway.metrics_port if match[1] == "7502" else cluster.base + int(match[1]) - 7400
        return f"127.0.0.1:{port}"

    text = (PACKAGING_DIRECTORY / "prometheus.yml").read_text()
    text = re.sub(r"[\w-]+\.example:(\d+)", get_address, text)
    (cluster.root / "prometheus.yml").write_text(text.replace("_interval: 5s", "_interval: 1s"))
    shutil.copy(PACKAGING_DIRECTORY / "alerts.yml", cluster.root)
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]
    cluster.popen(
        [*command, f"--web.listen-address={PROMETHEUS_ADDRESS}"], cwd=cluster.root, stderr=NULL
    )


dashboard = json.loads((PACKAGING_DIRECTORY / "grafana-dashboard.json").read_text())
queries = [
    target["expr"].replace("$cluster", "main").replace("$__rate_interval", "1m")
    for panel in dashboard["panels"]
    for target in panel.get("targets", [])
]

with Cluster() as cluster:
    cluster.start_all()
    archive = ("--archive", cluster.root / "archive")
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1", *archive)
    cluster.start("mirror", 0)
    write_logins(cluster.dir, {1: "answers"})
    add_drop_copy(cluster.dir, "FIRM", [1])
    gateway = Gateway(cluster)
    start_prometheus(cluster, gateway)
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    empty_queries = set(queries)

    def has_data_for_all_queries() -> bool:
        for _ in range(20):
            member.send_orders(["order"])
            time.sleep(0.01)
        empty_queries.difference_update([query for query in empty_queries if has_number(query)])
        return not empty_queries

    wait_until(has_data_for_all_queries, 40)
    rules = [rule["query"] for group in call_api("rules")["groups"] for rule in group["rules"]]
    named_metrics = set(re.findall(r"fenceline_\w+", " ".join(queries + rules)))
    missing_metrics = named_metrics - set(call_api("label/__name__/values"))
    finish(
        queries and rules and not empty_queries and not missing_metrics,
        f"expected data for {len(queries)} queries, and every metric of them and of {len(rules)} "
        f"rules; got no data for {sorted(empty_queries)}, and no metric {sorted(missing_metrics)}",
    )
