"""After `finalize-upgrade`, restoring the earlier backup must lead back to the previous release.

docs/guides/upgrades.md: "No process can go back afterwards; the way back is to restore the backup."
With --control the nodes run the next release, but the upgrade is not finalized.
"""
from cluster_harness import BIN, NODES, Cluster, run_checked
from promotion_support import describe_result
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, finish

NEXT = BIN / "fenceline-next"

expect_failure()

with Cluster() as cluster:
    backup = cluster.root / "before-upgrade"
    cluster.start_all()
    last_slot = commit_orders(cluster, 100, size=10)
    run_checked(cluster, "backup", "--output", backup)
    for node in NODES:
        cluster.nodes[node].terminate()
        cluster.nodes[node].wait()
        cluster.start(*node, program=NEXT)
        cluster.start_all()
    if not IS_CONTROL:
        print(run_checked(cluster, "admin", "finalize-upgrade", program=NEXT))

    for node in NODES:
        cluster.kill(*node)
    for node_id in range(5):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
        cluster.start("replica", node_id)
    start_memory_nodes(cluster, range(5))
    result = cluster.run("admin", "accept-loss", timeout=60)
    print(describe_result(result))
    exit_code = cluster.submit(client=1, timeout=10)[0]
    finish(
        exit_code == 0,
        f"expected the previous release to commit slot {last_slot + 1}; got exit code {exit_code}, "
        f"and from accept-loss {result[2]!r}",
    )
