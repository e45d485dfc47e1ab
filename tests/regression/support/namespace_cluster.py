"""A cluster with one network namespace per node, a bridge with packet filters, and mock DNS
servers.

Clients run in the script's namespace, at CLIENT_ADDRESS.
"""
import os
import socket
import struct
import subprocess
import threading
from typing import Any

from cluster_harness import BIN, NODES, NULL, Cluster, Process, wait_until
from verdict import fail_setup

CLIENT_ADDRESS = "10.9.0.1"
NAME_SERVERS = ["10.9.0.2", "10.9.0.3"]


def run_shell(command: str, input: str | None = None) -> None:
    if subprocess.run(command, shell=True, input=input, text=True).returncode:
        fail_setup(f"`{command}` failed")


def get_address(kind: str, index: int) -> str:
    return f"10.9.0.{(10 if kind == 'replica' else 20) + index}"


def get_host_name(kind: str, index: int) -> str:
    return f"{kind}{index}.site.test"


class NameServer(threading.Thread):
    """Answers A queries from `records`, other types with no data, unknown names with NXDOMAIN.

    Unknown names that end with one of `failing_domains` get SERVFAIL instead.
    """

    def __init__(self, address: str, records: dict[str, list[str]]) -> None:
        super().__init__(daemon=True)
        self.records, self.is_silent = records, False
        self.failing_domains: tuple[str, ...] = ()
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        self.start()

    def run(self) -> None:
        while True:
            query, peer = self.socket.recvfrom(512)
            if self.is_silent:
                continue
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1:offset + 1 + query[offset]].decode().lower())
                offset += 1 + query[offset]
            addresses = self.records.get(".".join(labels))
            is_type_a = query[offset + 1:offset + 3] == b"\0\1"
            answers = [
                b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 300, 4) + socket.inet_aton(address)
                for address in (addresses if addresses and is_type_a else [])
            ]
            error_flags = 0x8582 if ".".join(labels).endswith(self.failing_domains) else 0x8583
            header = query[:2] + struct.pack(
                ">HHHHH", 0x8580 if addresses else error_flags, 1, len(answers), 0, 0
            )
            self.socket.sendto(header + query[12:offset + 5] + b"".join(answers), peer)


class NamespaceCluster(Cluster):
    def __init__(
        self,
        *options: str,
        uses_names: bool = False,
        mtu: int = 1500,
        resolver_options: str = "",
        **keywords: Any,
    ) -> None:
        get_host = get_host_name if uses_names else get_address
        super().__init__(
            *options,
            *(
                word
                for kind in ("replica", "memory")
                for word in (
                    f"--{kind}-hosts",
                    ",".join(get_host(kind, index) for index in range(5)),
                )
            ),
            **keywords,
        )
        run_shell(
            f"ip link add br0 mtu {mtu} address 02:00:00:00:00:01 type bridge && ip link set br0 up"
        )
        for address in (CLIENT_ADDRESS, *NAME_SERVERS):
            run_shell(f"ip addr add {address}/24 dev br0")
        self.namespace_pids = {}
        self.mtu = mtu
        for kind, index in NODES:
            self.namespace_pids[kind, index] = self.add_host(
                f"{kind}{index}", get_address(kind, index)
            )
        self.records = {get_host_name(*node): [get_address(*node)] for node in NODES}
        self.name_servers = [NameServer(address, self.records) for address in NAME_SERVERS]
        (self.root / "resolv.conf").write_text(
            "".join(f"nameserver {address}\n" for address in NAME_SERVERS) + resolver_options
        )
        run_shell(f"mount --bind {self.root}/resolv.conf /etc/resolv.conf")

    def add_host(self, port_name: str, address: str) -> int:
        """Connects a new network namespace to the bridge port `port_name`, and returns the id of a
        process in it.
        """
        pid = self.popen(["unshare", "-n", "sleep", "900"]).pid
        wait_until(
            lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5
        )
        run_shell(
            f"ip link add {port_name} mtu {self.mtu} type veth peer name eth0 mtu {self.mtu} "
            f"netns {pid} && ip link set {port_name} master br0 up && nsenter -n -t {pid} sh -c "
            f"'ip link set lo up && ip addr add {address}/24 dev eth0 && ip link set eth0 up'"
        )
        return pid

    def add_remote_host(self, address: str, megabits_per_second: int) -> int:
        """As add_host, behind a second bridge whose uplink has this rate and a queue of 50 ms."""
        pid = self.add_host("remote", address)
        run_shell(
            "ip link add br1 type bridge && ip link add uplink type veth peer name downlink && "
            "ip link set remote master br1 && ip link set uplink master br1 up && "
            "ip link set downlink master br0 up && ip link set br1 up"
        )
        self.limit_bandwidth("uplink", megabits_per_second)
        return pid

    def spawn_on_host(self, namespace_pid: int, *arguments: object, **options: Any) -> Process:
        return self.popen(
            [
                "nsenter",
                "-n",
                "-t",
                namespace_pid,
                BIN / "fenceline",
                *arguments,
                "--cluster",
                self.dir,
            ],
            **options,
        )

    def limit_bandwidth(self, port_name: str, megabits_per_second: int) -> None:
        """Limits the traffic that leaves the bridge through `port_name`, with a queue of 50 ms."""
        run_shell(
            f"tc qdisc replace dev {port_name} root tbf rate {megabits_per_second}mbit burst 64k "
            "latency 50ms"
        )

    def start(self, kind: str, index: int, **options: Any) -> None:
        with open(self.root / f"{kind}-{index}.log", "a") as log:
            self.nodes[kind, index] = self.spawn_on_host(
                self.namespace_pids[kind, index],
                kind,
                "--id",
                index,
                stdout=NULL,
                stderr=log,
                **options,
            )

    def set_packet_filter(self, *rules: str) -> None:
        """Replaces the bridge's nftables rules. Without `rules`, every packet passes."""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0;\n" + "\n".join(rules) + "\n}\n"
            for hook in ("input", "forward", "output")
        )
        run_shell(
            "nft -f -",
            "table bridge faults\ndelete table bridge faults\ntable bridge faults "
            f"{{\n{chains}}}\n",
        )
