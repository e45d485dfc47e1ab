"""OP4: on full disks, `set-retention` at once removes one interval more than it prints.

--control sets the rule before the disks are full.
"""
from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import parse_numbers
from storage_faults import MIB, SizedDisks
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, dict.fromkeys(range(5), 32 * MIB)):
    cluster.start_all()
    for _ in range(4 if IS_CONTROL else 20):
        if cluster.submit(count=300, size=8000, timeout=3)[0] != 0:
            break
    if not IS_CONTROL and get_memory_states(cluster).count("disk_full") < 3:
        fail_setup(f"the disks did not fill: {cluster.states()}")
    output = run_checked(cluster, "admin", "set-retention", "--max-bytes", "500KB", "--force")
    print(output.strip())
    expected_slot = parse_numbers(r"removes slots 1 to (\d+)", output)[0] + 1
    wait_until(lambda: cluster.status()["first_slot"] > expected_slot, 1)
    first_slot = cluster.status()["first_slot"]
    finish(first_slot <= expected_slot, f"expected first slot {expected_slot}; got {first_slot}")
