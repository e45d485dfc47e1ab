"""A standby site of real processes, and checks of the history across its promotion."""
import json
from collections.abc import Iterable
from pathlib import Path

from cluster_harness import NULL, Cluster, JsonObject, Node, Process, run_checked, wait_until
from verdict import fail_setup, fail_test


class StandbySite:
    def __init__(self, cluster: Cluster, name: str, *options: object) -> None:
        """Adds the site to the cluster file. No server runs yet."""
        self.cluster, self.name = cluster, name
        self.directory = cluster.dir / "sites" / name
        self.processes: dict[Node, Process] = {}
        run_checked(cluster, "admin", "add-standby", "--site", name, *options)
        key_names = (path.stem.split("-") for path in self.directory.glob("keys/*.key"))
        self.servers = sorted((kind, int(index)) for kind, index in key_names)

    def list_servers(self, kind: str) -> list[Node]:
        return [server for server in self.servers if server[0] == kind]

    def get_log_path(self, server: Node) -> Path:
        return self.cluster.root / f"{self.name}-{server[0]}-{server[1]}.log"

    def start_servers(self, servers: Iterable[Node], group: int | None = None) -> None:
        for kind, index in servers:
            with open(self.get_log_path((kind, index)), "a") as log:
                self.processes[kind, index] = self.cluster.spawn(
                    kind, "--id", index, dir=self.directory, stdout=NULL, stderr=log, group=group
                )

    def start_with_wrong_ports(self, servers: list[Node], port_offsets: Iterable[int]) -> None:
        """Starts `servers` so that they cannot dial these ports above the site's base port."""
        config_path = self.directory / "cluster.toml"
        edited_text = config_text = config_path.read_text()
        for offset in port_offsets:
            port = self.cluster.base + 100 + offset
            edited_text = edited_text.replace(f"\nport = {port}\n", f"\nport = {port + 1000}\n")
        config_path.write_text(edited_text)
        self.start_servers(servers)
        log_paths = list(map(self.get_log_path, servers))
        if not wait_until(lambda: all("listening" in path.read_text() for path in log_paths), 60):
            fail_setup(f"{servers} did not start")
        config_path.write_text(config_text)

    def kill_servers(self, servers: Iterable[Node]) -> None:
        for server in servers:
            self.processes[server].kill()
            self.processes[server].wait()

    def start_all(self) -> None:
        self.start_servers(self.servers)
        self.wait_for_mirrors("current")

    def wait_for_mirrors(self, state: str) -> None:
        """Waits until all nodes of the site answer, and all its mirrors have `state`."""

        def has_state() -> bool:
            status = self.cluster.status()
            nodes = status["standby"]["replicas"] + status["standby"]["memory_nodes"]
            mirrors = [mirror for mirror in status["mirrors"] if mirror.get("site") == self.name]
            return all(node["state"] != "down" for node in nodes) and all(
                mirror["state"] == state for mirror in mirrors
            )

        if not wait_until(has_state, 60):
            fail_setup(f"the mirrors of {self.name} are not {state}: {self.cluster.status()}")

    def get_promote_arguments(self, *options: object) -> tuple[object, ...]:
        return ("admin", "promote", "--site", self.name, *options)

    def promote(self, *options: object) -> str:
        exit_code, output, errors = self.cluster.run(
            *self.get_promote_arguments(*options), timeout=90
        )
        if exit_code != 0:
            fail_test(f"promote exited with {exit_code}: {errors}")
        return output

    def wait_for_backfill(self) -> None:
        """Waits until each memory node of the promoted site holds the whole history."""

        def is_complete() -> bool:
            return all(node["state"] == "healthy" for node in self.cluster.status()["memory_nodes"])

        if not wait_until(is_complete, 90):
            fail_test(f"the memory nodes did not copy the history: {self.cluster.states()}")


def wait_for_mirrored_slot(cluster: Cluster, mirror_id: int, slot: int) -> None:
    source = ("--source", "mirrors", "--mirror", mirror_id)
    run_checked(cluster, "tail", *source, "--from", slot, "--to", slot, "--timeout", 30, timeout=60)


def read_orders(cluster: Cluster, from_slot: int = 1, *options: object) -> list[JsonObject]:
    arguments = ("tail", "--no-follow", "--json", "--from", from_slot, "--timeout", 30, *options)
    exit_code, output, errors = cluster.run(*arguments, timeout=60)
    if exit_code != 0:
        fail_test(f"tail from slot {from_slot} exited with {exit_code}: {errors}")
    return [json.loads(line) for line in output.splitlines()]


def require_prefix(orders: list[JsonObject], prefix: list[JsonObject]) -> None:
    def describe_orders(rows: list[JsonObject]) -> list[str]:
        return [json.dumps({**row, "generation": None}, sort_keys=True) for row in rows]

    if not prefix or describe_orders(orders[: len(prefix)]) != describe_orders(prefix):
        fail_test(f"the {len(orders)} orders do not start with the {len(prefix)} of the old site")
