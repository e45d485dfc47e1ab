"""DS4, OP7: damage at the start of a node's first segment is never repaired; the node is `healthy`,
and `verify` fails for good.

--control damages as many bytes at offset 2 MiB.
"""
import time

from cluster_harness import (
    SMALL,
    Cluster,
    get_data_directory,
    get_memory_states,
    run_checked,
    wait_until,
)
from restore_helpers import commit_orders, corrupt_segment
from verdict import IS_CONTROL, finish

DAMAGED_BYTES = 128 << 10

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 6000)
    run_checked(cluster, "verify")
    corrupt_segment(
        get_data_directory(cluster, 2) / "0000000000.seg",
        2 << 20 if IS_CONTROL else 0,
        DAMAGED_BYTES,
    )
    # The error message of `verify` promises a repair after a restart or the next checkpoint.
    for _ in range(2):
        cluster.kill("memory", 2)
        cluster.start_all()
        commit_orders(cluster, 2000)
        wait_until(lambda: cluster.metrics("memory", 2).get("scrub_passes_total"), 10)
        cluster.run("verify")
        time.sleep(3)
    code, output = cluster.run("verify")[:2]
    finish(
        code == 0,
        "expected a repaired node and verify exit code 0; got state "
        f"{get_memory_states(cluster)[2]}, exit code {code}, {output.splitlines()[2][:60]}",
    )
