"""OP11: `accept-loss --absent-disks-are-erased` silently abandons a survivor that answers but
cannot write.

memory-3 is gone for good, so the command needs the flag. memory-0 to memory-2 are restored from a
backup. memory-4 runs and serves every order, but its disk refuses writes with EROFS, as after
`errors=remount-ro`. --control leaves the disk writable.
"""
from cluster_harness import (
    SMALL,
    Cluster,
    get_memory_states,
    get_program_path,
    run_checked,
    wait_until,
)
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    fault_flag = cluster.root / "read-only"
    cluster.start(
        "memory",
        4,
        env={"LD_PRELOAD": get_program_path("read_only_shim"), "FAULT_FLAG": str(fault_flag)},
    )
    cluster.start_all()
    commit_orders(cluster, 2000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 8000)
    wait_for_stored_slot(cluster, [4], last_slot)
    if not IS_CONTROL:
        fault_flag.touch()
        if not wait_until(lambda: get_memory_states(cluster)[4] == "disk_failed", 10):
            fail_setup(f"memory-4 did not report its disk: {cluster.states()}")
    for node_id in range(4):
        erase_node(cluster, node_id)
    for node_id in range(3):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(3))
    print("states:", get_memory_states(cluster))
    print("orders that inspect reads:", len(cluster.run("inspect", "--json")[1].splitlines()))

    code, output, errors = cluster.run(
        "admin", "accept-loss", "--keep-unproven", "--absent-disks-are-erased", timeout=80
    )
    print(output, "standard error:", repr(errors))
    expected = f"expected: accept-loss keeps {last_slot} slots, or fails and names memory-4"
    if code != 0:
        finish(code == 1 and "memory-4" in errors, f"{expected}; got: exit code {code}")
    kept_slot = parse_loss_report(output)[1]
    finish(
        kept_slot >= last_slot,
        f"{expected}; got: exit code 0, {kept_slot} slots kept, memory-4 named: "
        f"{'memory-4' in output + errors}",
    )
