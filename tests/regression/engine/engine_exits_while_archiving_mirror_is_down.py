"""EN5, AR5: a copy that needs archived history exits if the archiving mirror is down for 5 s.

There are two mirrors, as docs/guides/mirrors.md advises, and mirror 0 has the archive. A running
copy is paused until retention has passed it. With --control mirror 0 stays up.
"""
import signal
import time

from cluster_harness import SMALL, Cluster, wait_until
from engine_support import read_engine_log, start_engine
from gateway_support import fill_log, run_admin
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_admin(
        cluster, "add-mirror", "--id", 0, "--host", "127.0.0.1", "--archive",
        cluster.root / "archive",
    )
    run_admin(cluster, "add-mirror", "--id", 1, "--host", "127.0.0.1")
    for index in range(2):
        cluster.start("mirror", index)
    engine = start_engine(cluster, "a")
    if not wait_until(lambda: "publishing after" in read_engine_log(cluster, "a"), 20):
        fail_setup("the engine did not start")
    engine.send_signal(signal.SIGSTOP)
    fill_log(cluster, removed_slot=3000)
    if not wait_until(lambda: cluster.status()["mirrors"][1].get("first_slot", 0) > 3000, 30):
        fail_setup("mirror 1 did not remove slot 3000")
    if not IS_CONTROL:
        cluster.kill("mirror", 0)
    engine.send_signal(signal.SIGCONT)
    time.sleep(10)
    if not IS_CONTROL:
        cluster.start("mirror", 0)
    wait_until(
        lambda: engine.poll() is not None
        or read_engine_log(cluster, "a").count("publishing after") > 1,
        30,
    )
    log_text = read_engine_log(cluster, "a")
    print(log_text)
    finish(
        engine.poll() is None and log_text.count("publishing after") > 1,
        "expected that the copy waits for the mirror and publishes again; got the exit code"
        f" {engine.poll()}",
    )
