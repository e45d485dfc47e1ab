"""MO3: the metrics of one lying replica silence all three archive alerts.

The archive's volume becomes read-only. Replica 4's metrics port is a mock that exports each archive
metric twice, with different values of the label `severity`. With --control the mock exports
nothing.
"""
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from cluster_harness import Cluster, run_checked, wait_until
from prometheus_support import call_api, list_active_site_jobs, list_alerts, start_prometheus
from verdict import IS_CONTROL, fail_setup, finish

FALSE_VALUES = {
    "archive_lag_seconds": 99,
    "archive_gaps_total": 1,
    "unarchived_bytes": 9,
    "disk_available_bytes": 1,
}


class MetricsHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        for name, value in {} if IS_CONTROL else FALSE_VALUES.items():
            for severity in "ab":
                self.wfile.write(f'fenceline_{name}{{severity="{severity}"}} {value}\n'.encode())

    def log_message(self, *_: object) -> None:
        pass


with Cluster() as cluster:
    cluster.start_all()
    archive_directory = cluster.root / "archive"
    archive_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", archive_directory], check=True)
    try:
        run_checked(
            cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1", "--archive",
            archive_directory,
        )
        cluster.start("mirror", 0)
        cluster.kill("replica", 4)
        server = HTTPServer(("127.0.0.1", cluster.base + 34), MetricsHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        start_prometheus(
            cluster, {**list_active_site_jobs(cluster), "fenceline-mirror": [cluster.base + 80]}
        )
        wait_until(
            lambda: subprocess.run(["mount", "-o", "remount,ro", archive_directory]).returncode
            == 0,
            10,
        )
        if not wait_until(lambda: cluster.metrics("mirror", 0).get("archive_failing") == 1, 20):
            fail_setup("the archive does not fail")
        expected_alert = f"FencelineArchiveLagging{{127.0.0.1:{cluster.base + 80}}}"
        has_fired = wait_until(lambda: expected_alert in list_alerts(), 80)
        alerts = [name for name in list_alerts() if not name.startswith("FencelineDiskFilling")]
        failed_rules = [
            rule["name"]
            for group in call_api("rules")["groups"]
            for rule in group["rules"]
            if rule["health"] == "err"
        ]
    finally:
        subprocess.run(["umount", "-l", archive_directory])
    finish(
        has_fired,
        f"expected {expected_alert} within 80 s; got {alerts}, and evaluation errors in"
        f" {failed_rules}",
    )
