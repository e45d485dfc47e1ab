"""OP1, OP11: without `operator-log`, `accept-loss` must not silently readmit a revoked key.

Client 1 is revoked after the backup. The log is then lost, and a later command recreates its
directory. --control runs `record-registry` before the disks are lost.
"""
import shutil

from cluster_harness import Cluster, get_memory_states, run_checked
from restore_helpers import commit_orders, erase_node, require_refusal, start_memory_nodes
from verdict import IS_CONTROL, fail_test, finish

FLAG = "--allow-incomplete-operator-log"

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 10, size=20)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    run_checked(cluster, "admin", "revoke-client", "--client", 1)
    shutil.rmtree(cluster.dir / "operator-log")
    run_checked(cluster, "admin", "revoke-client", "--client", 2)
    if IS_CONTROL:
        run_checked(cluster, "admin", "record-registry")
    for node_id in range(5):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    if not IS_CONTROL:
        require_refusal(cluster.run("admin", "accept-loss"), FLAG)
        if "sealed" in (states := get_memory_states(cluster)):
            fail_test(f"expected a refused accept-loss to seal no node; got {states}")
    print(run_checked(cluster, "admin", "accept-loss", *([] if IS_CONTROL else [FLAG])))
    commit_orders(cluster, 1, size=20)
    revoked_ids = [
        client_id for client_id in (1, 2, 3) if "revoked" in cluster.submit(client=client_id)[2]
    ]
    expected_ids = [1, 2] if IS_CONTROL else [2]
    finish(revoked_ids == expected_ids, f"expected {expected_ids} revoked; got {revoked_ids}")
