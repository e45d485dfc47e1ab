"""AR4: `restore --to-slot` must end at a slot that `accept-loss --keep-unproven` kept.

An order is in flight when three disks are lost, and `--keep-unproven` keeps it. More orders follow.
The operator later goes back to that kept slot. --control goes back to the slot before it.
"""
import contextlib
import signal
import time

from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import STABLE, Cluster, run_checked
from fenceline import Client
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish


def restore_to_slot(cluster: Cluster, slot: int, *options: str) -> int:
    """Returns the last slot that `accept-loss` keeps."""
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        arguments = ("--id", node_id, "--input", archive, "--to-slot", slot)
        output = run_checked(cluster, "restore", *arguments)
    print(output.splitlines()[0])
    start_memory_nodes(cluster, range(5))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven", *options)
    print(report.splitlines()[0])
    return parse_loss_report(report)[1]


def keep_unproven_order(cluster: Cluster) -> bool:
    """Returns whether slot 1002 was kept as unproven. The order does not always reach a disk."""
    with contextlib.closing(Client(cluster.dir, client_id=1)) as client:
        client.wait_until_ready()
        client.commit(b"last proven order")
        for node_id in (2, 3, 4):
            cluster.nodes["memory", node_id].send_signal(signal.SIGSTOP)
        client.submit(b"unproven order")
        client.poll(0.02)
        time.sleep(0.5)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, (2, 3, 4))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    return parse_loss_report(report)[1:] == (1002, 1001)


for _ in range(12):
    with Cluster(tuning=STABLE) as cluster:
        cluster.start_all()
        archive = cluster.root / "archive"
        start_archiving_mirror(cluster, 0, archive)
        commit_orders(cluster, 1000, size=20)
        if not keep_unproven_order(cluster):
            continue
        last_slot = commit_orders(cluster, 100, size=20, prefix="later")
        wait_for_archived_slot(cluster, archive, last_slot, 20)

        target_slot = 1001 if IS_CONTROL else 1002
        # With the mirror stopped, the archive stays the same for both restores.
        cluster.kill("mirror", 0)
        kept_slots = [
            restore_to_slot(cluster, target_slot),
            restore_to_slot(cluster, target_slot, "--ignore-mirrors"),
        ]
        finish(
            kept_slots == [target_slot] * 2,
            f"expected {target_slot} kept slots without and with --ignore-mirrors; got"
            f" {kept_slots}",
        )
fail_setup("no attempt left an unproven order on the surviving disks")
