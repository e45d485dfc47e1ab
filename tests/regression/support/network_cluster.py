"""A cluster whose nodes have separate network namespaces, so single links can be cut."""
import os
import subprocess
import threading
from collections.abc import Iterable
from typing import Any

from cluster_harness import BIN, NODES, NULL, Cluster, Node, Process, wait_until


def run_command(*command: object, input: str | None = None) -> None:
    subprocess.run(list(map(str, command)), check=True, input=input, text=True)


def get_address(host: Node) -> str:
    return f"10.77.0.{ {'replica': 10, 'memory': 20, 'client': 30}[host[0]] + host[1]}"


class NetworkCluster(Cluster):
    """A cluster whose hosts are network namespaces on one bridge. A host is (kind, index)."""

    def __init__(self, *options: str, client_host_count: int = 0, **keywords: Any) -> None:
        addresses = {
            kind: ",".join(get_address((kind, index)) for index in range(5))
            for kind in ("replica", "memory")
        }
        super().__init__(
            "--replica-hosts",
            addresses["replica"],
            "--memory-hosts",
            addresses["memory"],
            *options,
            **keywords,
        )
        self.hosts = [*NODES, *(("client", index) for index in range(client_host_count))]
        self.namespaces: dict[Node, Process] = {}
        self.rules: dict[str, str] = {}
        self.rule_lock = threading.Lock()

    def create_network(self) -> None:
        run_command(
            "ip",
            "-batch",
            "-",
            input="link add name hub type bridge\naddr add 10.77.0.1/24 dev hub\nlink set hub up\n",
        )
        for index, host in enumerate(self.hosts):
            holder = self.namespaces[host] = self.popen(["unshare", "-n", "sleep", "infinity"])
            wait_until(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net")
                != os.readlink("/proc/self/ns/net"),
                5,
            )
            run_command(
                "ip",
                "-batch",
                "-",
                input=f"link add name port{index} type veth peer name eth0 netns {holder.pid}\n"
                f"link set port{index} master hub up\n",
            )
            run_command(
                *self.get_prefix(host),
                "ip",
                "-batch",
                "-",
                input=f"link set lo up\naddr add {get_address(host)}/24 dev eth0\n"
                "link set eth0 up\n",
            )

    def get_prefix(self, host: Node) -> list[object]:
        return ["nsenter", "-t", self.namespaces[host].pid, "-n"]

    def start(self, kind: str, index: int, **options: Any) -> None:
        with open(self.root / f"{kind}-{index}.log", "a") as log:
            self.nodes[kind, index] = self.popen(
                [
                    *self.get_prefix((kind, index)),
                    BIN / "fenceline",
                    kind,
                    "--id",
                    index,
                    "--cluster",
                    self.dir,
                ],
                stdout=NULL,
                stderr=log,
                **options,
            )

    def get_node_address(self, kind: str, index: int) -> str:
        return get_address((kind, index))

    def is_healthy(self) -> bool:
        status = self.status()
        return bool(status.get("committing")) and all(
            node["state"] in ("leader", "follower", "healthy")
            for node in status["replicas"] + status["memory_nodes"]
        )

    def drop_packets(
        self,
        key: str,
        links: Iterable[tuple[Node, Node]],
        loss_percent: int = 100,
        protocol: str | None = None,
        min_size: int = 0,
    ) -> None:
        """Drops packets on each (source, destination) link until drop_packets(key, [])."""
        with self.rule_lock:
            condition = (f"ip protocol {protocol} " if protocol else "") + (
                f"numgen random mod 100 < {loss_percent} " if loss_percent < 100 else ""
            )
            condition += f"meta length > {min_size} " if min_size else ""
            pairs = ", ".join(
                f"{get_address(source)} . {get_address(destination)}"
                for source, destination in set(links)
            )
            self.rules[key] = (
                f"ip saddr . ip daddr {{ {pairs} }} {condition}drop\n" if links else ""
            )
            run_command(
                "nft",
                "-f",
                "-",
                input="flush ruleset\ntable bridge faults { chain forward {\n"
                f"type filter hook forward priority 0;\n{''.join(self.rules.values())}}}\n}}\n",
            )

    def list_links(
        self,
        host: Node,
        is_inbound: bool = True,
        is_outbound: bool = True,
        peers: list[Node] | None = None,
    ) -> list[tuple[Node, Node]]:
        peers = [peer for peer in peers or self.hosts if peer != host]
        return [(peer, host) for peer in peers if is_inbound] + [
            (host, peer) for peer in peers if is_outbound
        ]
