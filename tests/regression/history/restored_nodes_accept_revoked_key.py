"""KE1, KE5: restored nodes must refuse the revoked shared key, also before replicas run.

A rotation revokes keys/subscriber.key. The site then loses all disks, and the nodes are restored
from a backup that holds the rotation. --control restarts the nodes with their own disks.
"""
import shutil

from archive_helpers import parse_rows
from cluster_harness import NODES, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish


def count_readable_orders(cluster: Cluster) -> int:
    return len(parse_rows(cluster.run("export", dir=reader_directory)[1]))


with Cluster() as cluster:
    cluster.start_all()
    reader_directory, backup = cluster.root / "reader", cluster.root / "backup"
    (reader_directory / "keys").mkdir(parents=True)
    shutil.copy(cluster.dir / "cluster.toml", reader_directory)
    shutil.copy(cluster.dir / "keys" / "subscriber.key", reader_directory / "keys")
    commit_orders(cluster, 100, size=20)
    run_checked(cluster, "admin", "add-subscriber", "--name", "risk")
    run_checked(cluster, "admin", "rotate-stream-key", "--no-wait")
    if count_readable_orders(cluster) > 0:
        fail_setup("the rotation did not revoke the shared key")
    run_checked(cluster, "backup", "--output", backup)

    for node in NODES:
        cluster.kill(*node)
    if not IS_CONTROL:
        for node_id in range(5):
            erase_node(cluster, node_id)
            run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, range(5))
    counts = [count_readable_orders(cluster)]
    if not IS_CONTROL:
        run_checked(cluster, "admin", "accept-loss")
    counts.append(count_readable_orders(cluster))
    cluster.start_all()
    counts.append(count_readable_orders(cluster))
    finish(
        counts == [0, 0, 0],
        "expected the revoked key to read no order before accept-loss, after it, and with running "
        f"replicas; got {counts} orders",
    )
