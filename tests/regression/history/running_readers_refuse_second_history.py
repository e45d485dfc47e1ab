"""BK6: a running subscriber and a running mirror must not continue in a second generation 0.

All five memory hosts are rebuilt from their bundles, which hold a formatted data directory.
"""
import shutil

from archive_helpers import parse_rows
from cluster_harness import PIPE, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from standby_site import wait_for_mirrored_slot
from verdict import fail_setup, finish

ORDER_COUNT = 100
ERROR = "second history"

with Cluster(tuning=SMALL) as cluster:
    bundled_data, output_path = cluster.root / "bundled-data", cluster.root / "rows"
    shutil.copytree(cluster.dir / "data", bundled_data)
    cluster.start_all()
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    cluster.start("mirror", 0)
    with output_path.open("w") as output:
        tail = cluster.spawn("tail", "--json", stdout=output, stderr=PIPE)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, ORDER_COUNT, 20, prefix="old"))
    if not wait_until(lambda: output_path.read_text().count("\n") == ORDER_COUNT, 30):
        fail_setup("the subscriber has not delivered the first history")

    for node_id in range(5):
        erase_node(cluster, node_id)
        cluster.kill("replica", node_id)
    old_batch_count = cluster.metrics("mirror", 0)["delivered_batches"]
    shutil.copytree(bundled_data, cluster.dir / "data", dirs_exist_ok=True)
    for node_id in range(5):
        cluster.start("replica", node_id)
    start_memory_nodes(cluster, range(5))
    # Each run adds at least 3 batches, so the new log passes the batch count of the old one.
    for _ in range(int(old_batch_count) // 3 + 10):
        commit_orders(cluster, 1, 20, client=2, prefix="new")
    # Only a checkpoint shows the new log to a reader that has seen a higher epoch.
    commit_orders(cluster, 3000, prefix="new")

    wait_until(lambda: tail.poll() is not None and ERROR in cluster.log("mirror", 0), 20)
    tail.kill()
    errors = tail.communicate()[1]
    row_count = len(parse_rows(output_path.read_text()))
    metrics = cluster.metrics("mirror", 0)
    finish(
        row_count == ORDER_COUNT
        and ERROR in errors
        and metrics["delivered_batches"] == old_batch_count
        and not metrics["serving"],
        f"expected {ORDER_COUNT} rows, an error, and a mirror that stops at batch "
        f"{old_batch_count}; got {row_count} rows, {errors!r} and batch "
        f"{metrics['delivered_batches']}",
    )
