"""Disk faults and queries that the storage scripts share."""
import json
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Self

from cluster_harness import NODES, Cluster, Node, get_data_directory
from verdict import fail_setup

MIB = 1 << 20


class SizedDisks:
    """Puts the formatted data directory of each node in `sizes` (node id: bytes) on a tmpfs of that
    size.
    """

    def __init__(self, cluster: Cluster, sizes: dict[int, int]) -> None:
        self.cluster, self.sizes = cluster, sizes

    def __enter__(self) -> Self:
        for node_id, size in self.sizes.items():
            directory = get_data_directory(self.cluster, node_id)
            files = {path.name: path.read_bytes() for path in directory.iterdir()}
            if (
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory]
                ).returncode
                != 0
            ):
                fail_setup(f"cannot mount a tmpfs on {directory}")
            for name, contents in files.items():
                (directory / name).write_bytes(contents)
        return self

    def __exit__(self, *_: object) -> None:
        for node_id in self.sizes:
            subprocess.run(["umount", "-l", get_data_directory(self.cluster, node_id)])


def cut_power(cluster: Cluster, nodes: Iterable[Node] = NODES) -> None:
    """Kills `nodes` and removes the runtime directories of the memory nodes among them, as a reboot
    does.
    """
    for node in nodes:
        cluster.nodes[node].send_signal(signal.SIGKILL)
    for kind, node_id in nodes:
        cluster.nodes[kind, node_id].wait()
        if kind == "memory":
            for directory in Path(cluster.shm).glob(f"fenceline-*-memory-{node_id}"):
                shutil.rmtree(directory)


def stop_node(cluster: Cluster, kind: str, node_id: int) -> None:
    cluster.nodes[kind, node_id].terminate()
    cluster.nodes[kind, node_id].wait()


def get_memory_metric(cluster: Cluster, name: str) -> list[int]:
    return [int(cluster.metrics("memory", node_id).get(name, -1)) for node_id in range(5)]


def read_stream(
    cluster: Cluster, first_slot: int = 1, timeout: float = 20
) -> tuple[int | None, dict[int, str | None], str]:
    """Returns (exit code of tail or None after `timeout`, {slot: payload}, standard error)."""
    code, output, errors = cluster.run(
        "tail", "--no-follow", "--json", "--from", first_slot, timeout=timeout
    )
    orders = [json.loads(line) for line in output.splitlines() if line.endswith("}")]
    return code, {order["slot"]: order.get("payload") for order in orders}, errors


def flip_bit(path: Path, offset: int) -> None:
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
