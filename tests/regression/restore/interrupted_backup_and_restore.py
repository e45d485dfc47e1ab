"""OP9, OP10: `backup` and `restore` are killed at seeded points and repeated. The result must be
that of one uninterrupted run, and `restore` must accept only a whole backup.
"""
import shutil
from pathlib import Path

from cluster_harness import NODES, SMALL, Cluster, get_data_directory, run_checked, wait_until
from interruption import draw_call_numbers, interrupt_command, repeat_command
from restore_helpers import commit_orders, erase_node
from verdict import IS_CONTROL, fail_test, finish


def inspect_offline(cluster: Cluster, directory: Path) -> str:
    return cluster.run("inspect", "--offline", dir=directory)[1].replace("preserved\t", "decided\t")


def is_unused_segment(path: Path) -> bool:
    """The store allocates segments ahead in the background, and `restore` does not wait."""
    return path.suffix == ".seg" and not any(path.read_bytes()[64 << 10:1 << 20])


def read_started_state(cluster: Cluster) -> list[object]:
    """Runs memory-0 alone, so it waits for its peers."""
    state: list[object] = []

    def is_waiting() -> bool:
        status = cluster.status()
        node = status.get("memory_nodes", [{}])[0]
        state[:] = [status.get("generation"), *map(node.get, ("term", "round", "trim_slot"))]
        return bool(node.get("state") == "waiting")

    cluster.start("memory", 0)
    if not wait_until(is_waiting, 20):
        fail_test(f"expected the restored node to be waiting; got {cluster.states()}")
    cluster.kill("memory", 0)
    return state


def describe_restored_node(cluster: Cluster) -> tuple[set[str], str, str, list[object]]:
    """Returns what memory-0 holds. Each restore salts its records anew, so their bytes differ."""
    paths = get_data_directory(cluster, 0).iterdir()
    names = {path.name for path in paths if not is_unused_segment(path)}
    verdict = cluster.run("verify", "--offline")[1].splitlines()[0]
    return names, verdict, inspect_offline(cluster, cluster.dir), read_started_state(cluster)


def read_backup(cluster: Cluster, backup_directory: Path) -> str | None:
    """Returns the orders of a node that is restored from it, or None if `restore` refuses it."""
    directory = cluster.root / "restored"
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data"))
    if cluster.run("restore", "--id", 0, "--input", backup_directory, dir=directory)[0] == 1:
        return None
    return inspect_offline(cluster, directory)


kill_counts = [0, 0]
with Cluster(tuning={**SMALL, "segment_bytes": 2 << 20}) as cluster:
    cluster.start_all()
    commit_orders(cluster, 5000)
    expected_orders = run_checked(cluster, "inspect").replace("preserved\t", "decided\t")
    output_directory = cluster.root / "backup"
    arguments: tuple[object, ...] = ("backup", "--output", output_directory)
    for call_number in draw_call_numbers(3):
        shutil.rmtree(output_directory, ignore_errors=True)
        if not interrupt_command(cluster, call_number, *arguments):
            break
        kill_counts[0] += 1
        for path in cluster.root.glob("backup.*"):
            if read_backup(cluster, path) not in (None, expected_orders):
                fail_test(f"after a kill at call {call_number}, restore accepts a partial backup")
        if not output_directory.exists():
            repeat_command(cluster, call_number, *arguments)
        if list(cluster.root.glob("backup*")) != [output_directory]:
            fail_test(f"after a kill at call {call_number}, a partial backup remains")
        if read_backup(cluster, output_directory) != expected_orders:
            fail_test(f"after a kill at call {call_number}, the backup lacks orders")

    for node in NODES:
        cluster.kill(*node)
    arguments = ("restore", "--id", 0, "--input", output_directory)
    for node_id in range(5):
        erase_node(cluster, node_id)
    run_checked(cluster, *arguments)
    expected_node = describe_restored_node(cluster)
    if expected_node[2] != expected_orders or "memory-0: ok" not in expected_node[1]:
        fail_test(f"the restored node lacks orders, or is damaged: {expected_node[1]}")
    for call_number in draw_call_numbers(2):
        erase_node(cluster, 0)
        if not interrupt_command(cluster, call_number, *arguments):
            break
        kill_counts[1] += 1
        repeat_command(cluster, call_number, *arguments)
        if describe_restored_node(cluster) != expected_node:
            fail_test(f"after a kill at call {call_number}, restore wrote another store")
finish(IS_CONTROL or min(kill_counts) > 5, f"expected over 5 kills of each kind; got {kill_counts}")
