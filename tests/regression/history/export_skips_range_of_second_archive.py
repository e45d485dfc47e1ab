"""BK8: `export` crosses the first archive's gap although the second archive holds those orders.

Mirror 0 is down with its hold released, and mirror 1 archives everything. Three disks are lost, and
restored from an old backup. Mirror 0 then returns. --control swaps the mirrors' identifiers.
"""
from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from storage_faults import get_memory_metric, stop_node
from verdict import IS_CONTROL, fail_setup, finish

PARTIAL_ID, COMPLETE_ID = (1, 0) if IS_CONTROL else (0, 1)

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    partial, complete, backup = (cluster.root / name for name in ("partial", "complete", "backup"))
    start_archiving_mirror(cluster, PARTIAL_ID, partial)
    start_archiving_mirror(cluster, COMPLETE_ID, complete)
    wait_for_archived_slot(cluster, partial, commit_orders(cluster, 1500), 20)
    stop_node(cluster, "mirror", PARTIAL_ID)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "admin", "release-archive-hold", "--id", PARTIAL_ID)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    last_slot = commit_orders(cluster, 8000)
    wait_for_archived_slot(cluster, complete, last_slot, 20)
    if not wait_until(lambda: min(get_memory_metric(cluster, "retention_slot")) > 4000, 20):
        fail_setup("retention removed no history")
    # A rule of the usual size takes days to remove the restored history again.
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "500GB")
    wait_for_stored_slot(cluster, range(5), last_slot)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, (2, 3, 4))
    print(run_checked(cluster, "admin", "accept-loss", "--skip-mirror", PARTIAL_ID))
    cluster.start_all()
    cluster.start("mirror", PARTIAL_ID)
    last_slot = commit_orders(cluster, 10)
    wait_for_archived_slot(cluster, complete, last_slot, 20)
    # `verify` fails at the gap, so it starts after it.
    arguments = ("verify", "--archive", partial, "--from", last_slot)
    if not wait_until(lambda: f"through slot {last_slot}," in cluster.run(*arguments)[1], 20):
        fail_setup(f"the first archive did not reach slot {last_slot}")
    if len(parse_rows(run_checked(cluster, "export", "--archive", complete))) != last_slot:
        fail_setup("the second archive lacks orders")
    code, output, errors = cluster.run("export", "--since", "2020-01-01T00:00:00Z")
    row_count = len(parse_rows(output))
    finish(
        code == 1 or row_count == last_slot,
        f"expected {last_slot} orders or exit code 1; got {row_count} orders, exit code {code} and "
        f"{errors!r}",
    )
