"""DS1, DS8: read errors during one start make a node overwrite both manifests, which discards an
intact store.

After a site power cut the nodes start while their shared storage still fails reads with EIO. They
are restarted when it works again. No byte of the disks was damaged. --control never sets the shim's
flag.
"""
import time

from cluster_harness import NODES, Cluster, get_memory_states, get_program_path, wait_until
from storage_faults import cut_power, read_stream
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 1000

with Cluster() as cluster:
    flag = cluster.root / "read-errors"
    environment = {
        "LD_PRELOAD": get_program_path("read_error_shim"),
        "FAULT_FLAG": str(flag),
        "FAULT_PATH": "/data/memory-",
    }
    cluster.start_all()
    if cluster.submit(count=ORDER_COUNT, timeout=30)[0] != 0:
        fail_setup("the orders were not acknowledged")
    cut_power(cluster)

    if not IS_CONTROL:
        flag.touch()
    for node_id in range(5):
        cluster.start("memory", node_id, env=environment)
    time.sleep(3)
    flag.unlink(missing_ok=True)
    for node_id in range(5):
        cluster.kill("memory", node_id)
    for node in NODES:
        cluster.start(*node)

    if not wait_until(lambda: cluster.status().get("committing"), 10):
        print("memory nodes:", get_memory_states(cluster))
        print("accept-loss:", *cluster.run("admin", "accept-loss", "--keep-unproven"))
        wait_until(lambda: cluster.status().get("committing"), 10)
    code, stream, errors = read_stream(cluster, timeout=15)
    finish(
        len(stream) == ORDER_COUNT,
        f"expected: the {ORDER_COUNT} acknowledged orders on five intact disks are kept; "
        f"got: {len(stream)} orders, tail exit code {code} {errors[-200:]}",
    )
