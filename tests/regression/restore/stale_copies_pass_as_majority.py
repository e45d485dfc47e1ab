"""OP8, OP7: `backup`, `inspect` and `verify` take the leftover directories of replaced nodes for an
intact majority.

The memory nodes move to new hosts with `replace-memory-node`. Later the operator's machine reaches
no memory node. --control moves the leftover directories away; the commands then fail or warn.
"""
import shutil

from cluster_harness import Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    for node_id in range(5):
        host = f"127.0.61.{10 + node_id}"
        run_checked(cluster, "admin", "replace-memory-node", "--id", node_id, "--host", host)
        stop_node(cluster, "memory", node_id)
        directory = shutil.copytree(cluster.dir / "bundles" / host, cluster.root / host)
        # The new host has its own /dev/shm.
        config_path = directory / "cluster.toml"
        config_path.write_text(
            config_path.read_text().replace(cluster.shm, f"{cluster.shm}/{host}")
        )
        cluster.start("memory", node_id, dir=directory)
        if not wait_until(cluster.is_healthy, 20):
            fail_setup(f"memory-{node_id} did not rejoin: {cluster.states()}")
    last_slot = commit_orders(cluster, 9000, size=50)
    if IS_CONTROL:
        shutil.move(cluster.dir / "data", cluster.root / "old-data")
    for node_id in range(5):
        stop_node(cluster, "memory", node_id)

    backup_code, backup_output, backup_errors = cluster.run(
        "backup", "--output", cluster.root / "backup"
    )
    print("backup:", backup_code, backup_output.strip(), repr(backup_errors[:200]))
    inspect_code, inspect_output, inspect_errors = cluster.run("inspect", "--json")
    print(
        "inspect:", inspect_code, len(inspect_output.splitlines()), "orders;", inspect_errors[-300:]
    )
    verify_code, verify_output, _ = cluster.run("verify")
    print("verify:", verify_code, verify_output[:100])
    expected = f"expected: backup holds {last_slot} acknowledged orders, warns or fails"
    if backup_code != 0 or backup_errors:
        finish(True, f"{expected}; got: exit code {backup_code} with a message")
    scratch = shutil.copytree(
        cluster.dir, cluster.root / "scratch", ignore=shutil.ignore_patterns("data")
    )
    run_checked(cluster, "restore", "--id", 0, "--input", cluster.root / "backup", dir=scratch)
    order_count = len(
        run_checked(cluster, "inspect", "--offline", "--json", dir=scratch).splitlines()
    )
    finish(
        order_count >= last_slot,
        f"{expected}; got: exit code 0, no warning, {order_count} orders; verify exited with "
        f"{verify_code}",
    )
