"""OP6: `replace-replica` must not wait out its timeout for a memory node whose disk has failed.

--control stops that node first.
"""
import time

from cluster_harness import Cluster, get_memory_states, get_program_path, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

COMMAND_TIMEOUT_SECONDS = 20
FAILED_NODE_ID = 2

with Cluster() as cluster:
    fault_flag = cluster.root / "read-only"
    environment = {"LD_PRELOAD": get_program_path("read_only_shim"), "FAULT_FLAG": str(fault_flag)}
    cluster.start("memory", FAILED_NODE_ID, env=environment)
    cluster.start_all()
    fault_flag.touch()
    commit_orders(cluster, 10, size=50)
    if not wait_until(lambda: get_memory_states(cluster)[FAILED_NODE_ID] == "disk_failed", 60):
        fail_setup(f"the node did not report its disk: {cluster.states()}")
    if IS_CONTROL:
        cluster.kill("memory", FAILED_NODE_ID)

    start_time = time.monotonic()
    run_checked(cluster, "admin", "replace-replica", "--id", 4, timeout=90)
    seconds = time.monotonic() - start_time
    finish(seconds < COMMAND_TIMEOUT_SECONDS, f"expected no timeout; it took {seconds:.1f} s")
