"""AR3, AR4: a backup with an accepted gap verifies and restores, and each command names the gap.

Three lost disks are restored from a backup that ends before the survivors' first retained slot.
No archive holds the slots between them.
"""
from archive_helpers import export_rows, parse_rows, require_same_orders
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_numbers,
    require_refusal,
    start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import fail_setup, fail_test, finish

GAP_PATTERN = r"The history lacks slots (\d+) to (\d+)"

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    early_backup, backup = cluster.root / "early-backup", cluster.root / "backup"
    commit_orders(cluster, 1500)
    run_checked(cluster, "backup", "--output", early_backup)
    last_slot = commit_orders(cluster, 8000)
    rows = export_rows(cluster)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")

    def have_nodes_removed_history() -> bool:
        return all(cluster.metrics("memory", index)["retention_slot"] > 4000 for index in range(5))

    if not wait_until(have_nodes_removed_history, 20):
        fail_setup("retention removed no history")
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "500GB")
    wait_for_stored_slot(cluster, range(5), last_slot)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", early_backup)
    start_memory_nodes(cluster, (2, 3, 4))
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    wait_for_stored_slot(cluster, range(5), last_slot)
    run_checked(cluster, "backup", "--output", backup)

    exit_code, _, errors = cluster.run("verify", "--archive", backup)
    first_lost_slot, last_lost_slot = parse_numbers(GAP_PATTERN, errors)
    if (exit_code, first_lost_slot) != (0, 1501):
        fail_test(f"expected verify to pass a gap from slot 1501; got {exit_code} and {errors!r}")
    kept_rows = rows[:1500] + rows[last_lost_slot:]
    for source in ((), ("--archive", backup)):
        exit_code, output, errors = cluster.run("export", *source)
        require_same_orders(f"export {source}", parse_rows(output), kept_rows)
        if (exit_code, *parse_numbers(GAP_PATTERN, errors)) != (0, 1501, last_lost_slot):
            fail_test(f"expected export {source} to name the gap; got {exit_code} and {errors!r}")

    for node in NODES:
        cluster.kill(*node)
    erase_node(cluster, 0)
    arguments = ("restore", "--id", 0, "--input", backup)
    require_refusal(cluster.run(*arguments, "--to-slot", 2000), "lacks slots 1501 to")
    exit_code, _, errors = cluster.run(*arguments)
    finish(
        exit_code == 0 and f"precedes slot {last_lost_slot + 1}" in errors,
        f"expected a restore that names the gap; got exit code {exit_code} and {errors!r}",
    )
