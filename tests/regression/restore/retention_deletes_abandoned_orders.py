"""OP13, OP4: `set-retention` deletes the abandoned orders of a sealed node, and prints
slots that the current generation does not have.

--control omits `set-retention`.
"""
import json
import shutil

from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    kept_slot = commit_orders(cluster, 100)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    abandoned_slots = set(range(kept_slot + 1, commit_orders(cluster, 10000) + 1))
    wait_for_stored_slot(cluster, (3, 4), max(abandoned_slots))
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    for node_id in range(3):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(3))
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven", "--absent-disks-are-erased")
    start_memory_nodes(cluster, (3, 4))
    if not wait_until(lambda: get_memory_states(cluster) == ["healthy"] * 3 + ["sealed"] * 2, 20):
        fail_setup(f"expected 2 sealed nodes; got {cluster.states()}")
    if not IS_CONTROL:
        print(run_checked(cluster, "admin", "set-retention", "--max-bytes", "5MB", "--force"))
    status = cluster.status()
    print(f"the current generation has slots {status['first_slot']} to {status['last_slot']}")

    for node_id in (3, 4):
        stop_node(cluster, "memory", node_id)
    directory = cluster.root / "abandoned"
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("memory-[012]"))
    output = run_checked(cluster, "inspect", "--offline", "--json", dir=directory)
    missing_slots = abandoned_slots - {json.loads(line)["slot"] for line in output.splitlines()}
    finish(
        not missing_slots,
        f"expected: the sealed nodes keep {len(abandoned_slots)} abandoned orders; got: "
        f"{len(missing_slots)} are deleted",
    )
