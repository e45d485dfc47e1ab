"""DS6: while its peers trade, a node with a full disk spends its whole reserve on checkpoints, and
then takes no command.

Memory nodes 0 and 1 fill first, and the others keep trading. The operator then sets a retention
rule, which is the documented remedy. --control sets the rule as soon as the two disks are full.
"""
import time

from cluster_harness import LIGHT, Cluster, get_memory_states, wait_until
from storage_faults import MIB, SizedDisks, get_memory_metric
from verdict import IS_CONTROL, fail_setup, finish

TUNING = {**LIGHT, "checkpoint_interval_bytes": 256 << 10, "segment_bytes": 2 * MIB}
RETENTION_BYTES = 10_000_000

with Cluster(tuning=TUNING) as cluster, SizedDisks(cluster, {0: 32 * MIB, 1: 32 * MIB}):
    cluster.start_all()
    load = cluster.bench(150, rate=1000, clients=16, size=2000).process
    if not wait_until(lambda: get_memory_states(cluster)[:2] == ["disk_full"] * 2, 40):
        fail_setup(f"the disks did not fill: {cluster.states()}")
    trim_counts, deadline = None, time.monotonic() + (0 if IS_CONTROL else 70)
    while time.monotonic() < deadline and trim_counts != (
        trim_counts := get_memory_metric(cluster, "trims_total")[:2]
    ):
        time.sleep(2)
    print("trims_total:", get_memory_metric(cluster, "trims_total"))
    print(
        "set-retention:",
        cluster.run("admin", "set-retention", "--max-bytes", RETENTION_BYTES, "--force"),
    )
    seconds = wait_until(lambda: "disk_full" not in get_memory_states(cluster), 15)
    print("memory-0:", cluster.log("memory", 0).splitlines()[-1])
    finish(
        seconds,
        "expected: nodes 0 and 1 apply the rule, free their space and resume; got: "
        f"{get_memory_states(cluster)}, retention_max_bytes "
        f"{get_memory_metric(cluster, 'retention_max_bytes')}",
    )
