"""BK4, BK6, SU1: after a loss of all disks, no consumer and no archive may splice two histories.

All five memory hosts are rebuilt from their bundles, which hold a formatted data directory. The
operator then runs `accept-loss`. With --control the rebuilt hosts get empty data directories.
"""
import json
import shutil
import time

from archive_helpers import parse_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_numbers,
    require_refusal,
    start_memory_nodes,
)
from verdict import IS_CONTROL, finish


def count_batches() -> int:
    return int(parse_numbers(r"(\d+) batches", cluster.run("verify", "--archive", archive)[1])[0])


with Cluster(tuning=SMALL) as cluster:
    archive, bundled_data = cluster.root / "archive", cluster.root / "bundled-data"
    shutil.copytree(cluster.dir / "data", bundled_data)
    cluster.start_all()
    start_archiving_mirror(cluster, 0, archive)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100, 20, prefix="old"), 30)

    cluster.kill("mirror", 0)
    old_batch_count = count_batches()
    for node_id in range(5):
        erase_node(cluster, node_id)
        cluster.kill("replica", node_id)
    if not IS_CONTROL:
        shutil.copytree(bundled_data, cluster.dir / "data", dirs_exist_ok=True)
    for node_id in range(5):
        cluster.start("replica", node_id)
    start_memory_nodes(cluster, range(5))
    cluster.start("mirror", 0)
    time.sleep(3)
    if not IS_CONTROL:
        # The refusal says to start the nodes with empty data directories.
        require_refusal(cluster.run("admin", "accept-loss"), "holds another history")
        for node_id in range(5):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, range(5))
    print(run_checked(cluster, "admin", "accept-loss").strip())

    # Each run adds at least 3 batches, so the new log passes the batch count of the old one.
    for _ in range(old_batch_count // 3 + 10):
        commit_orders(cluster, 1, 20, client=2, prefix="filler")
    output = run_checked(cluster, "submit", "--client", 1, input="new order\n")
    acknowledged_slot = json.loads(output)["slot"]
    time.sleep(3)
    results = {
        "mirror": cluster.run("tail", "--json", "--no-follow", "--source", "mirrors"),
        "archive": cluster.run("export", "--archive", archive),
    }
    slots = {
        name: [row["slot"] for row in parse_rows(result[1]) if row["payload"] == "new order"]
        for name, result in results.items()
        if result[0] == 0
    }
    print("verify --archive:", cluster.run("verify", "--archive", archive))
    finish(
        all(found == [acknowledged_slot] for found in slots.values()),
        f"expected an error, or the order at its acknowledged slot {acknowledged_slot}; "
        f"got exit code 0 and the slots {slots}",
    )
