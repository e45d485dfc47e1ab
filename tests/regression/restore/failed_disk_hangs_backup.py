"""OP7, OP8, OP9: with one disk that refuses writes, `backup`, `inspect` and `verify` do not end
under load.

The other four nodes are healthy and orders commit. --control stops the node with the failed disk
first.
"""
import time

from cluster_harness import NULL, PIPE, Cluster, get_memory_states, get_program_path, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

TIMEOUT_SECONDS = 50
FAILED_NODE_ID = 2

with Cluster() as cluster:
    fault_flag = cluster.root / "read-only"
    cluster.start(
        "memory",
        FAILED_NODE_ID,
        env={"LD_PRELOAD": get_program_path("read_only_shim"), "FAULT_FLAG": str(fault_flag)},
    )
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    fault_flag.touch()
    if not wait_until(lambda: get_memory_states(cluster)[FAILED_NODE_ID] == "disk_failed", 10):
        fail_setup(f"the node did not report its disk: {cluster.states()}")
    if IS_CONTROL:
        cluster.kill("memory", FAILED_NODE_ID)

    commands = [("backup", "--output", cluster.root / "backup"), ("inspect",), ("verify",)]
    processes = {
        command[0]: cluster.spawn(*command, stdout=NULL, stderr=PIPE) for command in commands
    }
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_SECONDS and any(
        process.poll() is None for process in processes.values()
    ):
        # 5 MB/s, the bytes of 37,000 orders/s of peak.json, give a checkpoint every 7 s.
        next_time = time.monotonic() + 1
        commit_orders(cluster, 620, size=8000)
        time.sleep(max(next_time - time.monotonic(), 0))
    codes = {name: process.poll() for name, process in processes.items()}
    print("states:", get_memory_states(cluster))
    finish(
        codes["backup"] == codes["inspect"] == 0 and codes["verify"] in (0, 1),
        "expected: backup and inspect exit with 0, and verify ends; got after "
        f"{time.monotonic() - start_time:.0f} s (None: still running): {codes}",
    )
