"""OP7: `verify` exits 0 although a running node's copy of decided batches is damaged on disk.

The damage lies after the node's newest checkpoint. With --control it lies before it.
"""
import time

from cluster_harness import STABLE, Cluster, get_data_directory, wait_for_fast_path, wait_until
from restore_helpers import commit_orders, corrupt_segment, wait_for_stored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=STABLE) as cluster:
    cluster.start_all()
    wait_for_fast_path(cluster)
    # Fewer orders than a checkpoint interval holds.
    wait_for_stored_slot(cluster, [2], commit_orders(cluster, 12000))
    if IS_CONTROL:
        commit_orders(cluster, 28000)
        wait_until(lambda: cluster.metrics("memory", 2)["trim_slot"], 60)
    trim_slot = cluster.metrics("memory", 2)["trim_slot"]
    if (trim_slot > 0) != IS_CONTROL:
        fail_setup(f"an unplanned checkpoint is at slot {trim_slot}")
    corrupt_segment(sorted(get_data_directory(cluster, 2).glob("*.seg"))[0], 5 << 20, 1 << 20)
    code, output, _ = cluster.run("verify")
    print("verify:          ", output.splitlines()[2][:100])
    time.sleep(3)
    offline_code, output, _ = cluster.run("verify", "--offline")
    print("verify --offline:", output.splitlines()[2][:100])
    finish(
        code == 1 or code == offline_code == 0,
        f"expected exit 1 for the damaged memory-2, or its repair; got exit {code}, then "
        f"{offline_code} with --offline",
    )
