"""Limits and suspensions that follow a backup are in effect after its restore.

The operator's log of the first two is lost, and `record-registry` writes it again.
"""
import json
import shutil

from cluster_harness import Cluster, run_checked, wait_until
from gateway_support import run_admin
from restore_helpers import erase_node, require_refusal, start_memory_nodes
from verdict import fail_setup, finish

with Cluster(clients=4) as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 0, input="order\n", timeout=90)
    run_checked(cluster, "backup", "--output", cluster.root / "backup", timeout=90)
    run_admin(cluster, "set-limit", "--client", 1, "--orders-per-second", 50)
    run_admin(cluster, "suspend-client", "--all", "--except", 0)
    shutil.rmtree(cluster.dir / "operator-log")
    run_admin(cluster, "record-registry")
    run_admin(cluster, "resume-client", "--client", 1)

    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--input", cluster.root / "backup", "--id", node_id)
    start_memory_nodes(cluster, range(5))
    run_admin(cluster, "accept-loss")
    if not wait_until(cluster.is_healthy, 60):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")

    require_refusal(cluster.submit(client=2, timeout=60), "suspended")
    run_checked(cluster, "submit", "--client", 1, input="order\n", timeout=90)
    rows = json.loads(run_admin(cluster, "list-clients", "--json"))["clients"]
    controls = [(row["state"], row["limit"]["orders_per_second"]) for row in rows]
    expected_controls = [("active", None), ("active", 50), ("suspended", None), ("suspended", None)]
    finish(controls == expected_controls, f"expected {expected_controls}; got {controls}")
