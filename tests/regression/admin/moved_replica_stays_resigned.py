"""Stopping the old process of a moved replica marks the new process as resigned at its peers,
permanently.

The hosts of replicas 3 and 4 fail, and the operator moves both. The old hosts boot again and start
their units, which the operator stops with SIGTERM (SIGKILL with --control).
"""
import shutil
import signal
import time

from cluster_harness import NULL, STABLE, Cluster, run_checked
from verdict import IS_CONTROL, finish

MOVED_IDS = (3, 4)
with Cluster(tuning=STABLE) as cluster:
    cluster.start_all()
    old_directory = cluster.root / "old-host"
    shutil.copytree(cluster.dir, old_directory, ignore=shutil.ignore_patterns("data"))
    for index in MOVED_IDS:
        cluster.kill("replica", index)
        run_checked(cluster, "admin", "move-replica", "--id", index, "--host", f"127.0.0.2{index}")
        cluster.start("replica", index, dir=cluster.dir / f"bundles/127.0.0.2{index}")
    cluster.start_all()

    old_processes = [
        cluster.spawn("replica", "--id", index, dir=old_directory, stdout=NULL, stderr=NULL)
        for index in MOVED_IDS
    ]
    time.sleep(3)
    for process in old_processes:
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        process.wait()
    time.sleep(20)

    # FencelineNoFailureTolerance fires if 3 of the 5 replicas export 0.
    metric_values = [
        cluster.metrics("replica", index)['tolerable_failures{role="replica"}']
        for index in range(3)
    ]
    transfer_result = cluster.run("admin", "transfer-leadership", "--to", 4)
    time.sleep(1)
    status = cluster.status()
    finish(
        metric_values == [2, 2, 2] and status["leader"] == 4,
        "expected tolerable_failures 2 on replicas 0 to 2, and leader 4 after "
        f"transfer-leadership --to 4; got {metric_values} (status: "
        f"{status['tolerable_failures']['replicas']}) and leader {status['leader']} (command: "
        f"{transfer_result})",
    )
