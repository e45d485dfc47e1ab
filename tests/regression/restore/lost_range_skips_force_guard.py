"""OP4, DS8: `set-retention` counts the slots of a lost range as remaining history, and removes most
of the stored orders without --force.

--control has the same stored orders and no lost range.
"""
from cluster_harness import NODES, SMALL, Cluster, get_program_path, run_checked, wait_until
from operator_support import stop_nodes
from restore_helpers import commit_orders, erase_node, require_refusal, start_memory_nodes
from verdict import IS_CONTROL, finish


def count_stored_orders(cluster: Cluster) -> int:
    return len(run_checked(cluster, "inspect").splitlines())


with Cluster(tuning=SMALL) as cluster:
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "-7200",
    }
    cluster.start_all()
    last_slot = commit_orders(cluster, 10000)
    run_checked(cluster, "backup", "--output", cluster.root / "full")
    stop_nodes(cluster, NODES)
    cluster.env = {}
    cluster.start_all()
    if not IS_CONTROL:
        last_slot = commit_orders(cluster, 30000)
    commit_orders(cluster, 1000)
    run_checked(cluster, "backup", "--output", cluster.root / "partial", "--from", last_slot + 1)
    for node_id in range(5):
        erase_node(cluster, node_id)
        backup = cluster.root / ("full" if node_id < 2 else "partial")
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, range(5))
    print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven").splitlines()[-1])
    cluster.start_all()

    initial_count = count_stored_orders(cluster)
    exit_code, output, errors = cluster.run("admin", "set-retention", "--max-age", 3600)
    require_refusal((exit_code, output, errors), "--force")
    wait_until(lambda: count_stored_orders(cluster) < initial_count, 3)
    removed_count = initial_count - count_stored_orders(cluster)
    finish(
        removed_count <= initial_count // 2,
        f"expected: a rule that removes most of {initial_count} stored orders needs --force; got: "
        f"exit code {exit_code} without it, {removed_count} orders removed",
    )
