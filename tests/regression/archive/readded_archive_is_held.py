"""An archive that is added after `release-archive-hold` has a hold of its own.

The first time the nodes run. The second time they are stopped, and learn it from cluster.toml.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import fail_test, finish


def read_removed_slots(cluster: Cluster) -> list[float]:
    return [cluster.metrics("memory", index)["retention_slot"] for index in range(5)]


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    add_mirror = ("admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    archive = ("--archive", cluster.root / "archive")
    run_checked(cluster, *add_mirror, *archive)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 2 << 20, "--force")
    for are_nodes_stopped in (False, True):
        run_checked(cluster, *add_mirror)
        run_checked(cluster, "admin", "release-archive-hold", "--id", 0)
        released_slot = commit_orders(cluster, 5000)
        if not wait_until(lambda: min(read_removed_slots(cluster)) > released_slot - 5000, 20):
            fail_test("retention still waits for the archive")
        for node in NODES if are_nodes_stopped else []:
            cluster.kill(*node)
        run_checked(cluster, *add_mirror, *archive)
        cluster.start_all()
        commit_orders(cluster, 8000)
        if max(removed_slots := read_removed_slots(cluster)) > released_slot:
            break
    finish(
        max(removed_slots) <= released_slot,
        f"expected no removal after slot {released_slot}; got {removed_slots}",
    )
