"""DS6, OP4, OP11: on full disks that await `accept-loss`, `set-retention` frees nothing.

The disks fill with memory durability, and the site loses power. `set-retention` exits 0 and prints
the slots that it removes, but removes none, and `accept-loss` fails because the disks are full.
--control sets the rule before the power cut.
"""

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import parse_numbers
from storage_faults import MIB, SizedDisks, cut_power, get_memory_metric
from verdict import IS_CONTROL, fail_setup, finish


def set_retention(cluster: Cluster) -> int:
    """Returns the last slot that the command reports as removed."""
    output = run_checked(cluster, "admin", "set-retention", "--max-bytes", "10MB", "--force")
    print(output.strip())
    wait_until(lambda: "disk_full" not in get_memory_states(cluster), 10)
    return parse_numbers(r"removes slots 1 to (\d+)", output)[0]


with Cluster("--durability=memory", tuning=SMALL) as cluster, SizedDisks(
    cluster, dict.fromkeys(range(5), 48 * MIB)
):
    cluster.start_all()
    for _ in range(40):
        if cluster.submit(count=300, size=8000, timeout=3)[0] != 0:
            break
    if get_memory_states(cluster).count("disk_full") < 3:
        fail_setup(f"the disks did not fill: {cluster.states()}")
    if IS_CONTROL:
        removed_slot = set_retention(cluster)
    cut_power(cluster)
    for node in NODES:
        cluster.start(*node)
    if not wait_until(lambda: get_memory_metric(cluster, "waiting") == [1] * 5, 20):
        fail_setup(f"the memory nodes are not waiting: {cluster.states()}")
    if not IS_CONTROL:
        removed_slot = set_retention(cluster)
    loss_code, output, errors = cluster.run("admin", "accept-loss", "--keep-unproven", timeout=90)
    print("accept-loss:", output.strip(), errors)
    submit_code = cluster.submit(timeout=10)[0]
    first_slot = cluster.status()["first_slot"]
    finish(
        (loss_code, submit_code) == (0, 0) and first_slot > 1,
        f"expected first slot {removed_slot + 1} and exit code 0 from accept-loss and submit; got "
        f"first slot {first_slot} and exit codes {loss_code} and {submit_code}",
    )
