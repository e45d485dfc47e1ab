"""OP8: `inspect` fails on a healthy cluster after 3 nodes were restored from a backup that is older
than the retention.

With --control the 3 nodes start empty.
"""
import json
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes, wait_for_stored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "8MB", "--force")
    commit_orders(cluster, 3000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 20000)
    wait_for_stored_slot(cluster, (3, 4), last_slot)
    time.sleep(1)
    for node_id in range(3):
        erase_node(cluster, node_id)
    for node_id in range(0 if IS_CONTROL else 3):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(3))
    print(run_checked(cluster, "admin", "accept-loss").strip())
    if not wait_until(cluster.is_healthy, 20):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    first_slot = cluster.status()["first_slot"]
    code, output, errors = cluster.run("inspect", "--json")
    print(errors.splitlines()[-1])
    missing_slots = set(range(first_slot, last_slot + 1)) - {
        json.loads(line)["slot"] for line in output.splitlines()
    }
    finish(
        code == 0 and not missing_slots,
        f"expected exit 0 and the slots {first_slot} to {last_slot}; got exit {code} with "
        f"{len(missing_slots)} of them missing",
    )
