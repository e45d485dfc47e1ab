"""DS4, DS8, P1: read errors that last a few seconds remove intact history from a node's index for
good.

All data directories return EIO on reads for a few seconds, as after a lost path to shared storage.
No byte changes. --control loads the same shim and never sets its flag.
"""
from cluster_harness import NODES, SMALL, Cluster, get_memory_states, get_program_path, wait_until
from storage_faults import get_memory_metric, read_stream, stop_node
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 5000
FAULT_SECONDS = 3

with Cluster(tuning=SMALL) as cluster:
    flag = cluster.root / "read-errors"
    environment = {
        "LD_PRELOAD": get_program_path("read_error_shim"),
        "FAULT_FLAG": str(flag),
        "FAULT_PATH": ".seg",
    }
    for node_id in range(5):
        cluster.start("memory", node_id, env=environment)
    cluster.start_all()
    if cluster.submit(count=ORDER_COUNT, size=1000, timeout=30)[0] != 0:
        fail_setup("the orders were not acknowledged")
    code, stream, errors = read_stream(cluster)
    if code != 0 or len(stream) != ORDER_COUNT:
        fail_setup(f"tail before the fault: exit code {code}, {len(stream)} slots, {errors}")

    if not IS_CONTROL:
        flag.touch()
    read_stream(cluster, timeout=FAULT_SECONDS)  # A subscriber replays during the fault.
    flag.unlink(missing_ok=True)
    print("damaged_ranges_total:", get_memory_metric(cluster, "damaged_ranges_total"))

    wait_until(cluster.is_healthy, 10)
    for node in NODES:
        stop_node(cluster, *node)
    for node in NODES:
        cluster.start(*node)
    wait_until(cluster.is_healthy, 10)
    code, stream, errors = read_stream(cluster, timeout=15)
    print(
        "memory nodes:", get_memory_states(cluster), "; verify exit code:", cluster.run("verify")[0]
    )
    finish(
        code == 0 and len(stream) == ORDER_COUNT,
        f"expected: tail prints {ORDER_COUNT} acknowledged orders once the disks read again; got: "
        f"{len(stream)} orders, {'no exit in 15 s' if code is None else f'exit code {code}'} "
        f"after a restart of all nodes {errors[-200:]}",
    )
