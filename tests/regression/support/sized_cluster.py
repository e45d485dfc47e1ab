"""A NetworkCluster of any size, whose replicas may be fenceline-faulty processes."""
import json
import threading
import time
from typing import Any

from cluster_harness import BIN, NULL, PIPE, Cluster, JsonObject, Process, wait_until
from network_cluster import NetworkCluster, get_address, run_command
from verdict import fail_setup

Host = tuple[str, int]


class SizedCluster(NetworkCluster):
    def __init__(
        self,
        replica_count: int = 5,
        memory_count: int = 5,
        liar_count: int = 2,
        durability: str = "disk",
        **keywords: Any,
    ) -> None:
        run_command("ip", "link", "set", "lo", "up")
        self.replicas = [("replica", index) for index in range(replica_count)]
        self.memory_nodes = [("memory", index) for index in range(memory_count)]
        Cluster.__init__(
            self,
            "--replicas",
            str(replica_count),
            "--memory-nodes",
            str(memory_count),
            "--max-byzantine-replicas",
            str(liar_count),
            "--durability",
            durability,
            "--replica-hosts",
            ",".join(map(get_address, self.replicas)),
            "--memory-hosts",
            ",".join(map(get_address, self.memory_nodes)),
            **keywords,
        )
        self.hosts = [*self.memory_nodes, *self.replicas, ("client", 0), ("client", 1)]
        self.namespaces, self.rules, self.rule_lock = {}, {}, threading.Lock()

    def start_liar(self, index: int, **options: Any) -> None:
        with open(self.root / f"replica-{index}.log", "a") as log:
            self.nodes["replica", index] = self.popen(
                [
                    *self.get_prefix(("replica", index)),
                    BIN / "fenceline-faulty",
                    "--id",
                    index,
                    "--cluster",
                    self.dir,
                    "--behavior",
                    "honest",
                ],
                stdin=PIPE,
                stdout=NULL,
                stderr=log,
                **options,
            )

    def set_behavior(self, index: int, behavior: str) -> None:
        print(behavior, file=self.nodes["replica", index].stdin, flush=True)

    def start_all(self) -> None:
        for node in self.memory_nodes + self.replicas:
            if node not in self.nodes or self.nodes[node].poll() is not None:
                self.start(*node)
        if not wait_until(self.is_healthy, 30):
            fail_setup(f"the cluster did not become healthy: {self.states()}")

    def cut_links(self, pairs: list[tuple[Host, Host]]) -> None:
        self.drop_packets("links", [*pairs, *((second, first) for first, second in pairs)])

    def spawn_on_host(self, host: Host, *arguments: Any) -> Process:
        return self.popen(
            [*self.get_prefix(host), BIN / "fenceline", *arguments, "--cluster", self.dir],
            stdin=PIPE,
            stdout=PIPE,
        )

    def start_subscriber(self, host: Host) -> list[JsonObject]:
        """Returns a growing list of the records of `tail --json`, each with its `delivery_time`."""
        records: list[JsonObject] = []
        process = self.spawn_on_host(host, "tail", "--json")

        def read_records() -> None:
            for line in process.stdout or ():
                records.append({**json.loads(line), "delivery_time": time.time()})

        threading.Thread(target=read_records, daemon=True).start()
        return records
