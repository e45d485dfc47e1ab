"""LM6: a halt that includes the engine's client delays its reports, and loses none.

With --control the halt exempts that client.
"""
from cluster_harness import Cluster, run_checked, wait_until
from fenceline import Client
from gateway_support import read_log_records, start_engine
from verdict import IS_CONTROL, fail_setup, finish


def read_reports(cluster: Cluster) -> list[str]:
    return [row["message"]["payload"] for row in read_log_records(cluster) if "message" in row]


with Cluster() as cluster:
    cluster.start_all()
    engine = start_engine(cluster, 9)
    with Client(cluster.dir, 1) as client:
        client.commit_all([b"SELL 2 100", b"BUY 1 100"])
        if wait_until(lambda: len(read_reports(cluster)) == 2, 60) is None:
            fail_setup("the first fills did not arrive")
        exemption = ("--except", 9) if IS_CONTROL else ()
        run_checked(cluster, "admin", "suspend-client", "--all", *exemption)
    if not IS_CONTROL:
        log_path = cluster.root / "engine.log"
        if wait_until(lambda: log_path.read_text().count("has suspended") >= 2, 60) is None:
            fail_setup(f"the engine did not retry: {log_path.read_text()}")
        run_checked(cluster, "admin", "resume-client", "--all")
    expected = ["FILL 2 1 100", "FILL 1 1 100", "CANCELLED 1"]
    wait_until(lambda: read_reports(cluster) == expected, 60)
    reports = read_reports(cluster)
    finish(
        reports == expected and engine.poll() is None,
        f"expected {expected} and a running engine; got {reports} and exit code {engine.poll()}",
    )
