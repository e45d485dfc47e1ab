"""Stopping a duplicate replica process with SIGTERM marks the surviving process as resigned for
good.

A second process with the key of replica 2 runs for a second on other ports, and is stopped.
Afterwards the leadership must be transferable to replica 2, and with replicas 0 to 2 running, the
log must return to the fast path. --control stops the duplicate with SIGKILL instead.
"""
import re
import shutil
import signal
import time

from cluster_harness import NULL, SMALL, STABLE, Cluster, wait_until
from verdict import IS_CONTROL, fail_setup, finish

FAST_PATH_TIMEOUT_SECONDS = 20

with Cluster(tuning=SMALL | STABLE) as cluster:
    cluster.start_all()
    directory = cluster.root / "duplicate"
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data"))
    text = (directory / "cluster.toml").read_text()
    for index, offset in enumerate((2, 12, 32)):
        text = re.sub(
            rf"port = {cluster.base + offset}$",
            f"port = {cluster.base + 60 + index}",
            text,
            flags=re.M,
        )
    (directory / "cluster.toml").write_text(text)
    duplicate = cluster.spawn("replica", "--id", 2, dir=directory, stdout=NULL, stderr=NULL)
    time.sleep(1)
    if duplicate.poll() is not None:
        fail_setup("the duplicate process did not start")
    duplicate.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    duplicate.wait()
    time.sleep(5)

    print("transfer-leadership --to 2:", cluster.run("admin", "transfer-leadership", "--to", 2))
    time.sleep(1)
    is_leader = bool(cluster.metrics("replica", 2).get("is_leader"))

    cluster.run("admin", "transfer-leadership", "--to", 0)
    for node in (("memory", 3), ("memory", 4), ("replica", 3), ("replica", 4)):
        cluster.kill(*node)
        time.sleep(0.5)
    if cluster.submit()[0] != 0 or cluster.metrics("replica", 0).get("fast_path"):
        fail_setup("three nodes of each kind do not trade on the backup path")
    for node_id in (3, 4):
        cluster.start("memory", node_id)
    return_seconds = wait_until(
        lambda: cluster.metrics("replica", 0).get("fast_path"), FAST_PATH_TIMEOUT_SECONDS
    )
    print(cluster.states())
    finish(
        is_leader and return_seconds is not None,
        "expected replica 2 to lead after the transfer, and the fast path within "
        f"{FAST_PATH_TIMEOUT_SECONDS} s; got is_leader={is_leader}, seconds until the fast "
        f"path={return_seconds}",
    )
