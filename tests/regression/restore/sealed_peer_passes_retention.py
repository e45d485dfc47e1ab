"""OP13, DS8: a node of an abandoned generation takes the new generation's retention rule from a
sealed peer, and deletes its abandoned orders.

--control stops the sealed peer first. --race leaves nodes 0 to 2 running.
"""
import json
import shutil
import sys
import time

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
    print(run_checked(cluster, "admin", "set-retention", "--max-bytes", "5MB", "--force"), end="")
    start_memory_nodes(cluster, [3])
    if not wait_until(lambda: get_memory_states(cluster)[3] == "sealed", 20):
        fail_setup(f"expected a sealed node; got {cluster.states()}")
    time.sleep(1)
    if IS_CONTROL:
        stop_node(cluster, "memory", 3)
    if "--race" not in sys.argv:
        for node_id in range(3):
            cluster.kill("memory", node_id)
    start_memory_nodes(cluster, [4])
    time.sleep(3)
    print(cluster.states())
    missing_counts = []
    for node_id in (3, 4):
        stop_node(cluster, "memory", node_id)
    for node_id in (3, 4):
        directory = cluster.root / f"abandoned-{node_id}"
        other_nodes = shutil.ignore_patterns(f"memory-[!{node_id}]")
        shutil.copytree(cluster.dir, directory, ignore=other_nodes)
        output = run_checked(cluster, "inspect", "--offline", "--json", dir=directory)
        stored_slots = {json.loads(line)["slot"] for line in output.splitlines()}
        missing_counts.append(len(abandoned_slots - stored_slots))
    finish(
        not any(missing_counts),
        f"expected: nodes 3 and 4 keep {len(abandoned_slots)} abandoned orders; got: "
        f"{missing_counts} are deleted",
    )
