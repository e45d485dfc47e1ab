"""OP11, RD10: after a restore of a backup that the latest generation had abandoned, `accept-loss`
reports that generation's lost slots as kept and shared.

--control restores the older backup again.
"""
from pathlib import Path

from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, finish


def restore_site(cluster: Cluster, backup: Path) -> str:
    for node_id in range(5):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, range(5))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    cluster.start_all()
    return report


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 100)
    run_checked(cluster, "backup", "--output", cluster.root / "older")
    commit_orders(cluster, 900, prefix="abandoned")
    run_checked(cluster, "backup", "--output", cluster.root / "newer")
    first_generation = parse_loss_report(restore_site(cluster, cluster.root / "older"))[0]
    commit_orders(cluster, 500, prefix="current")
    acknowledged_orders = read_stream(cluster, 1, first_generation)[1]

    report = restore_site(cluster, cluster.root / ("older" if IS_CONTROL else "newer"))
    print(report, end="")
    generation, _, shared_slot = parse_loss_report(report)
    current_orders = read_stream(cluster, 1, generation)[1]
    changed_count = sum(
        before["payload"] != after["payload"]
        for before, after in zip(acknowledged_orders[:shared_slot], current_orders)
    )
    finish(
        changed_count == 0,
        f"expected: no acknowledged order changes up to the reported slot {shared_slot}; got: "
        f"{changed_count} of {len(acknowledged_orders)} slots hold other orders",
    )
