"""LI6, CO1: a node that was stopped for a while overflows a disk of the documented size, and stays
full.

Each disk has the retention limit plus 7 segments; the documents ask for 5. Memory nodes 0 and 1,
and then node 2, are stopped for a third of the retention limit. Each is healthy before the next one
stops. --control stops no node.
"""
from cluster_harness import SMALL, Cluster, get_memory_states, wait_until
from storage_faults import MIB, SizedDisks, get_memory_metric, stop_node
from verdict import IS_CONTROL, fail_setup, finish

RETENTION_BYTES = 160_000_000
DISK_BYTES = RETENTION_BYTES + 7 * SMALL["segment_bytes"]
ORDER_BYTES = 8000


def submit_megabytes(cluster: Cluster, megabytes: int) -> str:
    """Returns the error of the first group of orders that is not acknowledged, if any."""
    for _ in range(megabytes // 4):
        code, _, errors = cluster.submit(
            count=4_000_000 // ORDER_BYTES, size=ORDER_BYTES, timeout=15
        )
        if code != 0:
            return errors or f"submit exited with {code}"
    return ""


def print_usage(cluster: Cluster, label: str) -> None:
    print(
        f"{label}: disk MiB",
        [size // MIB for size in get_memory_metric(cluster, "disk_bytes")],
        "history MiB",
        [size // MIB for size in get_memory_metric(cluster, "history_bytes")],
        get_memory_states(cluster),
    )


with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, dict.fromkeys(range(5), DISK_BYTES)):
    cluster.start_all()
    code, _, errors = cluster.run(
        "admin", "set-retention", "--max-bytes", RETENTION_BYTES, "--force"
    )
    if code != 0 or (errors := submit_megabytes(cluster, 200)):
        fail_setup(errors)
    print_usage(cluster, f"steady state on disks of {DISK_BYTES // MIB} MiB")
    for node_ids in ((0, 1), (2,)):
        for node_id in () if IS_CONTROL else node_ids:
            stop_node(cluster, "memory", node_id)
        if errors := submit_megabytes(cluster, 48):
            fail_setup(errors)
        cluster.start_all()
        print_usage(cluster, f"nodes {node_ids} are healthy")
    errors = submit_megabytes(cluster, 240)
    wait_until(cluster.is_healthy, 10)
    print_usage(cluster, "after further trading")
    full_count = get_memory_states(cluster).count("disk_full")
    finish(
        not errors and full_count == 0,
        "expected: no full disk, and every order acknowledged; "
        f"got: {full_count} full disks, {errors[-250:] if errors else 'every order acknowledged'}",
    )
