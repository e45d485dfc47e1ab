"""KE1, BK4: `accept-loss` compares operator-log with the surviving sources.

An older copy of the directory lacks a revocation that the backup has, and later a generation that
only the mirror has. With the current directory, the command continues the mirror's generation.
"""
import shutil
from pathlib import Path

from archive_helpers import export_rows, require_same_orders
from cluster_harness import Cluster, run_checked
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    require_refusal,
    start_memory_nodes,
)
from standby_site import wait_for_mirrored_slot
from verdict import finish


def copy_directory(name: str) -> Path:
    path = cluster.root / name
    shutil.copytree(cluster.dir, path, ignore=shutil.ignore_patterns("data"))
    return path


def restore_nodes() -> None:
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))


with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    cluster.start("mirror", 0)
    directory_before_revocation = copy_directory("before-revocation")
    run_checked(cluster, "admin", "revoke-client", "--client", 1)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100))
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    directory_before_generation = copy_directory("before-generation")

    restore_nodes()
    result = cluster.run("admin", "accept-loss", dir=directory_before_revocation)
    require_refusal(result, "operator-log is an outdated copy")
    generation = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))[0]
    last_slot = commit_orders(cluster, 200)
    options = ("--source", "mirrors", "--generation", generation, "--to", last_slot)
    run_checked(cluster, "tail", *options)
    rows = export_rows(cluster)

    restore_nodes()
    result = cluster.run("admin", "accept-loss", dir=directory_before_generation)
    require_refusal(result, "which is that of mirror-0 (--skip-mirror 0)")
    report = run_checked(cluster, "admin", "accept-loss")
    require_same_orders("the kept history", export_rows(cluster), rows)
    finish(
        parse_loss_report(report)[1:] == (last_slot, last_slot),
        f"expected {last_slot} kept and shared slots; got {report!r}",
    )
