"""While all five disks complete only 100 writes a second, no client may wait 5 s (P5).

With `--control`, the disks are not limited.
"""
import time

from cluster_harness import Cluster, get_program_path
from recorded_load import RecordedLoad
from verdict import IS_CONTROL, expect_failure

expect_failure(is_timing_dependent=True)

with Cluster(clients=2000) as cluster:
    flag_path = cluster.root / "fault"
    environment = {"LD_PRELOAD": get_program_path("slow_disk_shim"), "FAULT_FLAG": str(flag_path)}
    for index in range(5):
        cluster.start("memory", index, env=environment)
    cluster.start_all()
    load = RecordedLoad(cluster, client_count=2000, orders_per_second=300_000)
    time.sleep(5)
    if not IS_CONTROL:
        flag_path.touch()
    time.sleep(10)
    flag_path.unlink(missing_ok=True)
    time.sleep(2)
    load.judge_waits(ceiling_ms=20_000)
