"""After a weekend shutdown, `set-retention --max-age` needs no --force and prints "no slot", but
removes most history.

libfaketime dates the first run of the nodes 2 days back. With --control a leader change writes a
checkpoint with the current time before the command.
"""
import glob
import time

from cluster_harness import Cluster, run_checked
from operator_support import stop_nodes
from verdict import IS_CONTROL, fail_setup, finish

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
if not libraries:
    fail_setup("libfaketime is not installed")


def run_scenario(cluster: Cluster) -> tuple[bool, str]:
    """Returns whether the promise held, and the result line."""
    cluster.env = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME": "-2d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    cluster.start_all()
    if cluster.submit(count=14000, size=8000, timeout=60)[0] != 0:
        fail_setup("the first 14000 orders were not acknowledged")
    stop_nodes(cluster)
    cluster.env = {}
    # With all memory nodes up before the replicas, the first epoch is fast, and no second opening
    # writes a checkpoint.
    for index in range(5):
        cluster.start("memory", index)
    time.sleep(2)
    cluster.start_all()
    time.sleep(2)
    cluster.submit(count=5)
    if IS_CONTROL:
        run_checked(cluster, "admin", "transfer-leadership")
        time.sleep(1)

    slot_count = cluster.status()["last_slot"]
    exit_code, output, error = cluster.run("admin", "set-retention", "--max-age", 86400)
    # 36 MB of orders complete the next checkpoint interval.
    cluster.submit(count=4500, size=8000, timeout=60)
    time.sleep(1)
    removed_count = cluster.status()["first_slot"] - 1
    return (
        2 * removed_count <= slot_count,
        f"expected a refusal without --force, or at most half of the {slot_count} slots removed; "
        f"got exit code {exit_code}, {(output or error).strip()[:110]!r}, and {removed_count} "
        "slots removed",
    )


# In about one restart of five a second epoch opens, which has the effect of --control.
for _ in range(4):
    with Cluster() as new_cluster:
        has_held, message = run_scenario(new_cluster)
    if not has_held:
        break
finish(has_held, message)
