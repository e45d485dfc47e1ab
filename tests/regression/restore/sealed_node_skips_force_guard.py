"""OP4, DS8: beside a sealed node of an abandoned generation, `set-retention` removes most of the
current history without --force.

--control erases the sealed nodes first.
"""
from cluster_harness import (
    NODES,
    SMALL,
    Cluster,
    get_memory_states,
    get_program_path,
    run_checked,
    wait_until,
)
from operator_support import stop_nodes
from restore_helpers import commit_orders, erase_node, require_refusal, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    # The backup's orders are two hours old. All clocks agree at all times.
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "-7200",
    }
    cluster.start_all()
    commit_orders(cluster, 10000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    stop_nodes(cluster, NODES)
    cluster.env = {}
    cluster.start_all()
    commit_orders(cluster, 30000)

    # Nodes 0 to 2 lose their disks. Nodes 3 and 4 return only after `accept-loss`.
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    for node_id in range(3):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(3))
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven", "--absent-disks-are-erased")
    last_slot = commit_orders(cluster, 1500)
    if IS_CONTROL:
        for node_id in (3, 4):
            erase_node(cluster, node_id)
    start_memory_nodes(cluster, (3, 4))
    expected_states = ["healthy"] * 3 + ["healthy" if IS_CONTROL else "sealed"] * 2
    if not wait_until(lambda: get_memory_states(cluster) == expected_states, 20):
        fail_setup(f"expected the states {expected_states}; got {cluster.states()}")

    exit_code, output, errors = cluster.run("admin", "set-retention", "--max-age", 3600)
    require_refusal((exit_code, output, errors), "--force")
    wait_until(lambda: cluster.status()["first_slot"] > 1, 3)
    removed_count = cluster.status()["first_slot"] - 1
    finish(
        removed_count <= last_slot // 2,
        f"expected: a rule that removes most of {last_slot} slots needs --force; got: exit code "
        f"{exit_code} without it, {removed_count} slots removed",
    )
