"""BK4: `accept-loss` declares a range lost although the running mirror and its archive hold it.

Four disks are lost. The surviving one has 64 damaged bytes in an old interval. The directories
stay empty, which the runbook allows. --control damages nothing.
"""
import time

from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, get_data_directory, run_checked, wait_until
from restore_helpers import (
    commit_orders, corrupt_segment, erase_node, start_memory_nodes, wait_for_stored_slot,
)
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive, backup = cluster.root / "archive", cluster.root / "backup"
    start_archiving_mirror(cluster, 0, archive)
    last_slot = commit_orders(cluster, 6000)
    wait_for_archived_slot(cluster, archive, last_slot, 20)
    wait_for_stored_slot(cluster, range(5), last_slot)
    time.sleep(1)
    for node_id in range(1, 5):
        erase_node(cluster, node_id)
    if not IS_CONTROL:
        corrupt_segment(min(get_data_directory(cluster, 0).glob("*.seg")), 2_500_000)
    start_memory_nodes(cluster, range(1, 5))
    code, report, errors = cluster.run("admin", "accept-loss")
    print(report + errors)
    if code != 0:
        finish(code == 1, f"expected the whole history or a refusal; got exit code {code}")
    if not wait_until(cluster.is_healthy, 60):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    mirror_output = run_checked(cluster, "tail", "--no-follow", "--source", "mirrors")
    run_checked(cluster, "backup", "--output", backup)
    row_count = len(parse_rows(run_checked(cluster, "export", "--archive", backup)))
    finish(
        row_count == last_slot,
        f"expected {last_slot} orders on the memory nodes; got {row_count} in their backup, while "
        f"the mirror serves {len(mirror_output.splitlines())}",
    )
