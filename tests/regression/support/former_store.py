"""The scenario in which memory-0 has run on a second host, and its former store remains."""
import shutil
from pathlib import Path

from cluster_harness import NODES, Cluster, get_data_directory, run_checked, wait_until
from operator_support import drop_packets, get_group_id, stop_nodes
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from verdict import fail_setup


def commit_on_second_host(cluster: Cluster) -> int:
    """Moves memory-0 to a second host, commits orders on memory nodes 0 to 2, and kills all nodes.

    The cluster directory keeps the former store and its mark. Returns the last acknowledged slot.
    """
    cluster.start_all()
    commit_orders(cluster, 100, size=20, prefix="first")
    stop_nodes(cluster, NODES[:1])
    second_host = cluster.root / "second-host"
    shutil.copytree(cluster.dir, second_host, ignore=shutil.ignore_patterns("memory-[1-4]"))
    config_path = second_host / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(cluster.shm, f"{cluster.shm}/second"))
    cluster.start("memory", 0, dir=second_host)
    if not wait_until(lambda: cluster.metrics("memory", 0).get("healthy"), 20):
        fail_setup(f"memory-0 did not rejoin on the second host: {cluster.states()}")
    for node in NODES[3:5]:
        cluster.kill(*node)
    last_slot = commit_orders(cluster, 100, size=20, prefix="second")
    for node in [*NODES[:3], *NODES[5:]]:
        cluster.kill(*node)
    return last_slot


def start_isolated_first_node(cluster: Cluster, directory: Path, peer_ids: list[int]) -> None:
    """Starts memory-0 from `directory` and the memory nodes `peer_ids`, which it cannot reach."""
    peers = [NODES[peer_id] for peer_id in peer_ids]
    drop_packets(cluster, [link for peer in peers for link in ((NODES[0], peer), (peer, NODES[0]))])
    cluster.start(*NODES[0], dir=directory, group=get_group_id(NODES[0]))
    for peer in peers:
        cluster.start(*peer, group=get_group_id(peer))
    if not wait_until(lambda: all(cluster.metrics(*node) for node in [NODES[0], *peers]), 20):
        fail_setup(f"the memory nodes did not start: {cluster.states()}")


def count_backup_slots(cluster: Cluster, *options: str) -> tuple[int, str]:
    """Takes a backup without the directory of memory-2, and restores all memory nodes from it.

    Returns the number of slots that `accept-loss` keeps, and the standard error of `backup`.
    """
    shutil.rmtree(get_data_directory(cluster, 2))
    backup = cluster.root / "backup"
    code, _, errors = cluster.run("backup", "--output", backup, *options)
    if code != 0:
        fail_setup(f"backup exited with {code}: {errors}")
    for node_id in range(5):
        erase_node(cluster, node_id)
        run_checked(cluster, "restore", "--id", node_id, "--input", backup)
    start_memory_nodes(cluster, range(5))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    return parse_loss_report(report)[1], errors
