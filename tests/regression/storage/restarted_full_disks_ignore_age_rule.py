"""OP4, DS6: after a restart on full disks, an age rule does not remove the printed slots.

The disks fill, and the site is stopped for longer than MAX_AGE_SECONDS. After the start,
`set-retention` reports that it removes the history now, but does so almost MAX_AGE_SECONDS later.
--control keeps the nodes running for the same time.
"""
import time

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked, wait_until
from operator_support import stop_nodes
from restore_helpers import parse_numbers
from storage_faults import MIB, SizedDisks, get_memory_metric
from verdict import IS_CONTROL, fail_setup, finish

MAX_AGE_SECONDS = 40

with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, dict.fromkeys(range(5), 48 * MIB)):
    cluster.start_all()
    cluster.submit(count=7000, size=8000, timeout=5)
    if get_memory_states(cluster).count("disk_full") < 3:
        fail_setup(f"the disks did not fill: {cluster.states()}")
    # The refused batch was large. Heartbeats use the remaining space only in a new epoch.
    stop_nodes(cluster)
    for node in NODES:
        cluster.start(*node)
    for _ in range(100):
        if cluster.submit(size=8000, timeout=4)[0] != 0:
            break
    if not IS_CONTROL:
        stop_nodes(cluster)
    time.sleep(MAX_AGE_SECONDS)
    if not IS_CONTROL:
        for node in NODES:
            cluster.start(*node)
    if not wait_until(lambda: get_memory_metric(cluster, "disk_full") == [1] * 5, 10):
        fail_setup(f"the disks are not full: {cluster.states()}")
    output = run_checked(cluster, "admin", "set-retention", "--max-age", MAX_AGE_SECONDS, "--force")
    print(output.strip())
    if "no slot" in output:
        finish(True, "expected a true report; got one of no removal")
    removed_slot = parse_numbers(r"removes slots 1 to (\d+) now", output)[0]
    duration = wait_until(lambda: cluster.status()["first_slot"] > 1, 60)
    finish(
        duration is not None and duration < 5,
        f"expected slots 1 to {removed_slot} removed within 5 s; got the first removal after "
        f"{duration} s",
    )
