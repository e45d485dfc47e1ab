"""OP1, OP4, CM1: with one `disk_failed` node, `set-retention` exits 1 after 40 s but deletes
history.

The data directory of memory-4 is deleted while the node runs. --control kills that node instead.
"""
import shutil
import time

from cluster_harness import SMALL, Cluster, get_data_directory, get_memory_states, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    if IS_CONTROL:
        cluster.kill("memory", 4)
    shutil.rmtree(get_data_directory(cluster, 4))
    commit_orders(cluster, 20000)
    if not wait_until(lambda: get_memory_states(cluster)[4] in ("disk_failed", "down"), 20):
        fail_setup(f"memory-4 reports no fault: {cluster.states()}")
    start_time = time.monotonic()
    exit_code, output, errors = cluster.run(
        "admin", "set-retention", "--max-bytes", "5MB", "--force", timeout=90
    )
    duration = time.monotonic() - start_time
    print(errors)
    time.sleep(1)
    status = cluster.status()
    finish(
        exit_code == 0 and "removes slots" in output,
        f"expected exit code 0 and the removed slots; got exit code {exit_code} after "
        f"{duration:.0f} s, output {output!r}, {status['retention']} and first_slot "
        f"{status['first_slot']}",
    )
