"""DS6, OP3: a node whose disk fills under a --max-age rule stops its log time, so its expired
history is never removed.

A burst fills the smaller disks of memory nodes 0 and 1, and light trading follows for several times
the age limit. --control uses 16 clients instead of 2,000, whose small checkpoints do not exhaust
the reserve in that time.
"""
from cluster_harness import SMALL, Cluster, get_memory_states, wait_until
from storage_faults import MIB, SizedDisks, get_memory_metric
from verdict import IS_CONTROL, fail_setup, finish

MAX_AGE_SECONDS = 20
CLIENT_COUNT = 16 if IS_CONTROL else 2000

with Cluster(tuning=SMALL, clients=CLIENT_COUNT + 1) as cluster, SizedDisks(
    cluster, {0: 64 * MIB, 1: 64 * MIB}
):
    cluster.start_all()
    code, _, errors = cluster.run("admin", "set-retention", "--max-age", MAX_AGE_SECONDS, "--force")
    if code != 0:
        fail_setup(errors)
    load = cluster.bench(150, rate=500, clients=CLIENT_COUNT, size=500).process
    while get_memory_states(cluster)[:2] != ["disk_full"] * 2:
        if (
            load.poll() is not None
            or cluster.submit(count=500, size=8000, client=CLIENT_COUNT)[0] != 0
        ):
            fail_setup(f"the disks did not fill: {cluster.states()}")
    seconds = wait_until(
        lambda: "disk_full" not in get_memory_states(cluster)
        and all(slot > 0 for slot in get_memory_metric(cluster, "retention_slot")[:2]),
        3 * MAX_AGE_SECONDS,
    )
    print(
        "trim_slot:",
        get_memory_metric(cluster, "trim_slot"),
        "retention_slot:",
        get_memory_metric(cluster, "retention_slot"),
    )
    finish(
        seconds,
        f"expected: nodes 0 and 1 remove the history that is older than {MAX_AGE_SECONDS} s and "
        f"resume; got: {get_memory_states(cluster)} after {seconds or 3 * MAX_AGE_SECONDS} s, "
        f"history MiB {[size // MIB for size in get_memory_metric(cluster, 'history_bytes')]}",
    )
