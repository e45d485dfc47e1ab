"""A `replace-replica` that fails in an outage is half applied afterwards, and nothing shows it.

After the outage `status` reports 2 tolerable replica failures. The script causes them and submits
an order. With --control the command is not run.
"""
import time

from cluster_harness import NODES, Cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    for index in range(3):
        cluster.kill("memory", index)
    if not IS_CONTROL:
        exit_code, _, error = cluster.run("admin", "replace-replica", "--id", 4, timeout=40)
        print(f"replace-replica exited with {exit_code}: {error}")
        if exit_code == 0:
            fail_setup("replace-replica succeeded without a memory majority")
    for index in range(3):
        cluster.start("memory", index)
    time.sleep(5)
    print(cluster.run("status")[1])
    tolerable_count = cluster.status()["tolerable_failures"]["replicas"]
    healthy_count = sum(cluster.get(*node, "health")[0] == 200 for node in NODES)
    for index in (2, 3)[:tolerable_count]:
        cluster.kill("replica", index)
    exit_code, _, error = cluster.submit(timeout=15)
    is_committing = cluster.status()["committing"]
    if exit_code != 0:
        print(error)
    finish(
        exit_code == 0,
        f"expected trading after the {tolerable_count} replica failures that status tolerated "
        f"(/health was 200 on {healthy_count} nodes); got submit exit code {exit_code} after 15 "
        f"s, with status committing={is_committing}",
    )
