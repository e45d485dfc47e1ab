"""Operator steps shared by the backup, restore and accept-loss scripts."""
import json
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from cluster_harness import (
    Cluster,
    CommandResult,
    JsonObject,
    get_data_directory,
    get_memory_states,
    run_checked,
    wait_until,
)
from verdict import fail_setup, fail_test


def commit_orders(
    cluster: Cluster, count: int, size: int = 1000, client: int = 0, prefix: str = "order"
) -> int:
    """Returns the slot of the last acknowledged order."""
    orders = "".join(f"{prefix}-{number}-".ljust(size, "x") + "\n" for number in range(count))
    output = run_checked(
        cluster, "submit", "--client", client, "--timeout", 30, input=orders, timeout=90
    )
    return int(json.loads(output.splitlines()[-1])["slot"])


def wait_for_stored_slot(cluster: Cluster, node_ids: Iterable[int], slot: int) -> None:
    """Waits until each node holds the history through `slot`. A commit needs only a quorum."""
    patterns = [rf"memory-{index}: ok from slot \d+ through slot {slot}," for index in node_ids]

    def has_stored_slot() -> bool:
        output = cluster.run("verify", timeout=60)[1]
        return all(re.search(pattern, output) for pattern in patterns)

    if not wait_until(has_stored_slot, 60):
        fail_setup(f"expected {patterns} from verify; got {cluster.run('verify')}")


def remove_runtime_directory(cluster: Cluster, node_id: int) -> None:
    """Has the effect of a reboot on a stopped node."""
    for path in Path(cluster.shm).glob(f"*-memory-{node_id}"):
        shutil.rmtree(path)


def erase_node(cluster: Cluster, node_id: int) -> None:
    """Kills a memory node and removes its data directory and its high-water mark."""
    cluster.kill("memory", node_id)
    shutil.rmtree(get_data_directory(cluster, node_id), ignore_errors=True)
    remove_runtime_directory(cluster, node_id)


def start_memory_nodes(cluster: Cluster, node_ids: Iterable[int]) -> None:
    """Returns once each node answers `status`."""
    for node_id in node_ids:
        cluster.start("memory", node_id)

    def are_nodes_running() -> bool:
        states = get_memory_states(cluster)
        return bool(states) and all(states[node_id] != "down" for node_id in node_ids)

    if not wait_until(are_nodes_running, 20):
        fail_setup(f"memory nodes {list(node_ids)} did not start: {cluster.states()}")


def require_refusal(result: CommandResult, cause: str) -> None:
    """Fails the test unless a command exited with 1 and named `cause`. A crash or hang does not."""
    exit_code, _, errors = result
    if exit_code != 1 or cause not in errors:
        fail_test(f"expected exit code 1 and {cause!r}; got {exit_code} and {errors!r}")


def parse_numbers(pattern: str, output: str) -> tuple[int, ...]:
    """Returns the groups of `pattern` in a command's `output`, which must match."""
    match = re.search(pattern, output, re.S) or fail_test(f"expected {pattern!r} in {output!r}")
    return tuple(map(int, match.groups()))


def parse_loss_report(output: str) -> tuple[int, ...]:
    """Returns the generation, the last kept slot and the last shared slot."""
    return parse_numbers(r"generation (\d+) keeps the first (\d+) slots.*passed slot (\d+)", output)


def read_stream(
    cluster: Cluster, from_slot: int = 1, generation: int = 0, timeout: float = 10
) -> tuple[int | None, list[JsonObject], str]:
    """Returns (exit code, orders, stderr) of `tail --no-follow`."""
    code, output, errors = cluster.run(
        "tail",
        "--no-follow",
        "--json",
        "--from",
        from_slot,
        "--generation",
        generation,
        "--timeout",
        timeout,
        timeout=timeout + 30,
    )
    return code, [json.loads(line) for line in output.splitlines()], errors


def corrupt_segment(path: Path, offset: int, size: int = 64) -> None:
    """Inverts `size` bytes at `offset`."""
    with open(path, "r+b") as segment:
        segment.seek(offset)
        original = segment.read(size)
        segment.seek(offset)
        segment.write(bytes(value ^ 0xFF for value in original))
