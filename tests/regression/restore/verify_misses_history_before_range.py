"""OP7: `verify` passes a node that lacks all surviving history before a lost range.

memory-0 is restored from a partial backup. --control has no lost range.
"""

from cluster_harness import SMALL, Cluster, get_data_directory, run_checked
from operator_support import stop_nodes
from restore_helpers import commit_orders, corrupt_segment, erase_node, start_memory_nodes
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 6000)
    run_checked(cluster, "backup", "--output", cluster.root / "whole")
    for node_id in range(5):
        erase_node(cluster, node_id)
    run_checked(cluster, "restore", "--id", 4, "--input", cluster.root / "whole")
    if not IS_CONTROL:
        corrupt_segment(min(get_data_directory(cluster, 4).glob("*.seg")), 2_500_000)
    start_memory_nodes(cluster, range(5))
    print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven").strip())
    cluster.start_all()
    from_slot = 3500 if IS_CONTROL else cluster.status()["first_slot"] + 10
    run_checked(cluster, "backup", "--output", cluster.root / "partial", "--from", from_slot)
    stop_nodes(cluster)
    erase_node(cluster, 0)
    run_checked(cluster, "restore", "--id", 0, "--input", cluster.root / "partial")
    exit_code, output, _ = cluster.run("verify", "--offline")
    finish(
        exit_code == 1 and "lacks the retained slots" in output,
        "expected exit code 1 for the missing slots of memory-0; "
        f"got {exit_code} and {[line[:56] for line in output.splitlines()[:2]]}",
    )
