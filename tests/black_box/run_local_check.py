#!/usr/bin/python3
"""Runs two recorders against a local cluster under faults, and judges their records.

Usage: run_local_check.py PROGRAM_DIRECTORY faults|restore|operator [JUDGE_OPTION...]
"""
import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Node = tuple[str, int]
NodeAction = Callable[[list[Node]], object]
Status = dict[str, Any]
Fault = contextlib.AbstractContextManager[None]

NODES_PER_ROLE = 5
SHARD_COUNT = 2
NODE_PORT_COUNT = 50
ORDER_PORT_OFFSET = NODE_PORT_COUNT + SHARD_COUNT
FEED_PORT_OFFSET = ORDER_PORT_OFFSET + SHARD_COUNT
MIRROR_PORT_OFFSET = FEED_PORT_OFFSET + SHARD_COUNT
MEMORY_METRICS_PORT_OFFSET = 40
TIMEOUT_SECONDS = 120
REPLICAS = [("replica", index) for index in range(NODES_PER_ROLE)]
MEMORY_NODES = [("memory", index) for index in range(NODES_PER_ROLE)]
GATEWAYS = [("gateway", index) for index in range(SHARD_COUNT)]
CLUSTER_OPTION = "--cluster=cluster"


def run_command(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_admin_command(name: str, *options: str) -> None:
    run_command("fenceline", "admin", name, CLUSTER_OPTION, *options)


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def wait_for_status(condition: Callable[[Status], bool]) -> Status:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    status: Status = {}
    while time.monotonic() < deadline:
        time.sleep(0.2)
        with contextlib.suppress(subprocess.CalledProcessError):
            status = json.loads(run_command("fenceline", "status", CLUSTER_OPTION, "--json"))
            if condition(status):
                return status
    raise TimeoutError(f"the expected status is not reached after {TIMEOUT_SECONDS} s: {status}")


def wait_until_healthy() -> int:
    """Waits until all nodes take part, and returns the leader's index."""
    return int(wait_for_status(lambda status: status["committing"] and set(
        status["tolerable_failures"].values()) == {2})["leader"])


def read_last_slot() -> int:
    return int(json.loads(
        run_command("fenceline", "read", CLUSTER_OPTION, "--client=1"))["last_slot"])


def wait_for_orders(order_count: int) -> int:
    """Waits until the log has grown by order_count slots, and returns an acknowledged slot."""
    start_slot = wait_for_status(lambda status: bool(status["committing"]))["last_slot"]
    wait_for_status(lambda status: int(status["last_slot"] or 0) - int(start_slot) >= order_count)
    return read_last_slot()


class LocalRun:
    """Owns the processes of a cluster in the working directory; exit_stack kills them."""

    client_count = 20
    fault_seconds = 1.5
    load_options = ["--orders-per-second=1000", "--reads-per-second=50", "--restarts-per-second=3",
                    "--threads=1"]
    # For the recorders whose subscribers restart, and so read stored history.
    history_options: list[str] = []
    tuning = ""

    def __init__(self) -> None:
        self.exit_stack = contextlib.ExitStack()
        self.base_port = 0
        self.nodes: dict[Node, subprocess.Popen[bytes]] = {}
        self.recorders: list[subprocess.Popen[bytes]] = []
        self.faults: list[dict[str, object]] = []
        # By their key in faults.json.
        self.actions: dict[str, list[dict[str, object]]] = collections.defaultdict(list)
        self.backup_slot = 0

    def get_host(self, machine: Node) -> str:
        return "127.0.0.1"

    def get_launcher(self, machine: Node) -> list[str]:
        """Returns the prefix of a command that runs on machine."""
        return []

    def get_program(self, node_index: int) -> str:
        return "fenceline"

    def join_hosts(self, role: str, count: int = NODES_PER_ROLE) -> str:
        return ",".join(self.get_host((role, index)) for index in range(count))

    def start_cluster(self) -> None:
        self.base_port = int(run_command("fenceline-reserve-ports", str(os.getpid())))
        run_command("fenceline", "init", "cluster", f"--clients={self.client_count}",
                    f"--base-port={self.base_port}", f"--memory-hosts={self.join_hosts('memory')}",
                    f"--replica-hosts={self.join_hosts('replica')}")
        os.mkdir("runtime")
        config = Path("cluster/cluster.toml")
        text = config.read_text().replace("[tuning]\n", "[tuning]\n" + self.tuning)
        config.write_text(text.replace("/dev/shm", os.path.abspath("runtime")))
        self.start_nodes(MEMORY_NODES + REPLICAS)
        self.prepare_cluster()
        self.start_nodes(GATEWAYS)

    def prepare_cluster(self) -> None:
        """Runs before the gateways and recorders start."""

    def start_process(self, machine: Node, *arguments: str) -> subprocess.Popen[bytes]:
        process = self.exit_stack.enter_context(
            subprocess.Popen([*self.get_launcher(machine), *arguments], stdin=subprocess.PIPE))
        self.exit_stack.callback(process.kill)
        return process

    def start_nodes(self, nodes: list[Node]) -> None:
        for role, index in nodes:
            machine, options = (role, index), [f"--id={index}"]
            if role == "gateway":
                machine = ("recorder", index)
                options = [f"--listen-host={self.get_host(machine)}", "--threads=1",
                           "--allow-plaintext",
                           f"--order-port={self.base_port + ORDER_PORT_OFFSET + index}",
                           f"--feed-port={self.base_port + FEED_PORT_OFFSET + index}"]
            self.nodes[role, index] = self.start_process(
                machine, self.get_program(index), role, CLUSTER_OPTION, *options)

    def join_gateway_addresses(self, port_offset: int) -> str:
        return ",".join(
            f"{self.get_host(('recorder', index))}:{self.base_port + port_offset + index}"
            for _, index in GATEWAYS)

    def start_recorders(self, downtimes: list[int]) -> None:
        """Starts one shard for each subscriber's downtime in seconds. Shard 0 reads the feed."""
        feed_options = [f"--feed-ports={self.join_gateway_addresses(FEED_PORT_OFFSET)}"]
        for index, downtime in enumerate(downtimes):
            self.recorders.append(self.start_process(
                ("recorder", index), "fenceline-recorder", CLUSTER_OPTION,
                f"--output=record-{len(self.recorders)}", f"--clients={self.client_count}",
                *self.load_options, "--duration=600", f"--subscriber-downtime={downtime}",
                f"--shard-count={SHARD_COUNT}", f"--shard-index={index}",
                f"--shard-hosts={self.join_hosts('recorder', SHARD_COUNT)}",
                f"--base-port={self.base_port + NODE_PORT_COUNT}",
                f"--order-ports={self.join_gateway_addresses(ORDER_PORT_OFFSET)}",
                *(feed_options if index == 0 else self.history_options)))

    def wait_for_recorders(self) -> None:
        for recorder in self.recorders:
            exit_code = recorder.wait(TIMEOUT_SECONDS)
            assert exit_code == 0, f"a recorder exited with {exit_code}"

    def replace_client_key(self, client_id: int) -> None:
        """Leaves the old key where the client's recorder tries to connect with it."""
        key_path = f"keys/client-{client_id}.key"
        os.makedirs("cluster/retired/keys", exist_ok=True)
        shutil.copy("cluster/cluster.toml", "cluster/retired")
        shutil.copy(f"cluster/{key_path}", "old.key")
        start_ms = get_time_ms()
        run_admin_command("add-client", f"--client={client_id}", "--replace-key")
        self.actions["key_replacements"].append(
            {"client_id": client_id, "start_ms": start_ms, "end_ms": get_time_ms()})
        os.rename("old.key", f"cluster/retired/{key_path}")

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.nodes[node].kill()
            exit_code = self.nodes[node].wait()
            assert exit_code == -signal.SIGKILL, f"{node} exited by itself with {exit_code}"

    def restart_nodes(self, nodes: list[Node]) -> None:
        self.kill_nodes(nodes)
        self.start_nodes(nodes)

    def stop_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.nodes[node].send_signal(signal.SIGSTOP)
            os.waitpid(self.nodes[node].pid, os.WUNTRACED)

    def continue_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.nodes[node].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def record_fault(self, effect: str, nodes: list[Node], inject: NodeAction,
                     repair: NodeAction) -> Iterator[None]:
        """Calls inject(nodes) on entry and repair(nodes) on exit, and logs the fault."""
        fault = {"effect": effect, "nodes": [f"{role}-{index}" for role, index in nodes],
                 "start_ms": get_time_ms()}
        inject(nodes)
        fault["certain_start_ms"] = get_time_ms()
        yield
        fault["certain_end_ms"] = get_time_ms()
        repair(nodes)
        self.faults.append(fault | {"end_ms": get_time_ms()})

    def crash_nodes(self, nodes: list[Node]) -> Fault:
        return self.record_fault("down", nodes, self.kill_nodes, self.start_nodes)

    def pause_nodes(self, nodes: list[Node]) -> Fault:
        return self.record_fault("down", nodes, self.stop_nodes, self.continue_nodes)

    @contextlib.contextmanager
    def erase_directory(self, nodes: list[Node], directory: str) -> Iterator[None]:
        with self.crash_nodes(nodes):
            shutil.rmtree(directory)
            os.mkdir(directory)
            yield

    def run_liars(self, behaviors: list[str]) -> Fault:
        """Gives one of behaviors to the leader and to each of its successors."""
        def start_liars(liars: list[Node]) -> None:
            self.kill_nodes(liars)
            for role, index in liars:
                self.nodes[role, index] = self.start_process(
                    (role, index), "fenceline-faulty", CLUSTER_OPTION, f"--id={index}")
            if wait_until_healthy() != 0:
                run_admin_command("transfer-leadership", "--to=0")
            for node, behavior in zip(liars, behaviors):
                stdin = self.nodes[node].stdin
                assert stdin is not None
                os.write(stdin.fileno(), f"{behavior}\n".encode())

        return self.record_fault(
            "impaired", REPLICAS[:len(behaviors)], start_liars, self.restart_nodes)

    def inject_fault(self, fault: Fault) -> Node:
        """Holds the context manager fault for fault_seconds, and returns the next leader."""
        with fault:
            time.sleep(self.fault_seconds)
        return REPLICAS[wait_until_healthy()]

    def inject_all_faults(self) -> None:
        leader = self.inject_fault(self.erase_directory(MEMORY_NODES[:1], "cluster/data/memory-0"))
        self.restart_nodes(GATEWAYS[:1])
        leader = self.inject_fault(self.pause_nodes([leader]))
        self.replace_client_key(2)
        self.inject_fault(self.crash_nodes([leader] + MEMORY_NODES[3:]))
        self.inject_fault(self.pause_nodes(MEMORY_NODES[:3]))
        self.inject_fault(self.run_liars(["equivocate", "forge"]))
        self.inject_fault(self.crash_nodes(REPLICAS[1:] + MEMORY_NODES[:2]))
        self.inject_fault(self.erase_directory(MEMORY_NODES + REPLICAS, "runtime"))


class RestoreRun(LocalRun):
    """Loses all disks under load, restores a backup, and records the new generation too."""

    def inject_all_faults(self) -> None:
        self.backup_slot = wait_for_orders(500)
        run_command("fenceline", "backup", CLUSTER_OPTION, "--output=backup")
        self.replace_client_key(0)
        wait_for_orders(500)
        with self.record_fault("down", MEMORY_NODES, self.kill_nodes, self.restore_nodes):
            shutil.rmtree("runtime")
            os.mkdir("runtime")
        self.wait_for_recorders()
        wait_until_healthy()
        self.start_recorders(downtimes=[1] * SHARD_COUNT)
        wait_for_orders(1000)

    def restore_nodes(self, nodes: list[Node]) -> None:
        for _, index in nodes:
            shutil.rmtree(f"cluster/data/memory-{index}")
            run_command("fenceline", "restore", CLUSTER_OPTION, f"--id={index}", "--input=backup")
        self.start_nodes(nodes)
        wait_for_status(
            lambda status: all(node["state"] == "waiting" for node in status["memory_nodes"]))
        run_admin_command("accept-loss", "--keep-unproven")


class OperatorRun(LocalRun):
    """Limits, suspends and halts clients, rotates the stream key and promotes a standby site.

    The first site mixes two releases, recycles its segments, and has a mirror with an archive.
    """

    action_seconds = 6
    # Client 0 offers four times the limit. Its 1,024 pending orders then wait for 2 s.
    limited_orders_per_second = 500
    load_options = ["--orders-per-second=10000", "--threads=1", "--subscriber=recorder",
                    "--follow-shared-key"]
    history_options = ["--follow-mirrors"]
    tuning = f"checkpoint_interval_bytes = {1 << 20}\nsegment_bytes = {4 << 20}\n"

    def get_program(self, node_index: int) -> str:
        return "fenceline-next" if node_index % 2 == 1 else "fenceline"

    def prepare_cluster(self) -> None:
        wait_until_healthy()
        run_admin_command("add-subscriber", "--name=recorder")
        os.environ["FENCELINE_SUBSCRIBER"] = "recorder"
        mirror_port = self.base_port + MIRROR_PORT_OFFSET
        run_admin_command("add-mirror", "--id=0", "--host=127.0.0.1", f"--port={mirror_port}",
                          f"--metrics-port={mirror_port + 1}", "--max-bytes=4MiB", "--force",
                          f"--archive={os.path.abspath('archive')}")
        self.start_nodes([("mirror", 0)])
        base_port = int(run_command("fenceline-reserve-ports", str(os.getpid())))
        run_admin_command("add-standby", "--site=west", f"--base-port={base_port}",
                          "--replica-hosts=127.0.0.1", "--memory-hosts=127.0.0.1")
        standby = self.start_process(("standby", 0), "fenceline", "dev", "cluster/sites/west")
        self.exit_stack.callback(standby.wait)
        self.exit_stack.callback(standby.terminate)

    @contextlib.contextmanager
    def limit_client(self, client_id: int) -> Iterator[None]:
        run_admin_command("set-limit", f"--client={client_id}",
                          f"--orders-per-second={self.limited_orders_per_second}")
        limit = {"client_id": client_id, "orders_per_second": self.limited_orders_per_second,
                 "certain_start_ms": get_time_ms()}
        yield
        self.actions["rate_limits"].append({**limit, "certain_end_ms": get_time_ms()})
        run_admin_command("set-limit", f"--client={client_id}")

    def suspend_clients(self, client_ids: list[int], option: str) -> None:
        suspension = {"client_ids": client_ids, "start_ms": get_time_ms()}
        run_admin_command("suspend-client", option)
        suspension["certain_start_ms"] = get_time_ms()
        time.sleep(self.action_seconds)
        suspension["certain_end_ms"] = get_time_ms()
        run_admin_command("resume-client", option)
        self.actions["suspensions"].append(suspension | {"end_ms": get_time_ms()})

    def rotate_stream_key(self) -> None:
        start_ms = get_time_ms()
        run_admin_command("rotate-stream-key")
        self.actions["rotations"].append({"start_ms": start_ms, "last_slot": read_last_slot()})

    def has_recycled_segment(self) -> bool:
        url = f"http://127.0.0.1:{self.base_port + MEMORY_METRICS_PORT_OFFSET}/metrics"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return b"\nfenceline_storage_recycled_segments_total 0\n" not in response.read()

    def record_archived_history(self) -> None:
        """Starts a subscriber at slot 1, once retention has removed that slot.

        The mirror keeps less than the memory nodes, so it reads the archive.
        """
        run_admin_command("set-retention", "--max-bytes=8MiB", "--force")
        wait_for_status(lambda status: status["first_slot"] > 1 and self.has_recycled_segment())
        self.recorders.append(self.start_process(
            ("recorder", 0), "fenceline-recorder", CLUSTER_OPTION, "--threads=0", "--duration=1",
            f"--output=record-{len(self.recorders)}", "--subscriber=recorder", "--follow-mirrors"))
        self.recorders[-1].wait(TIMEOUT_SECONDS)

    def inject_all_faults(self) -> None:
        wait_for_orders(1000)
        with self.limit_client(0):
            self.suspend_clients([2], "--client=2")
        with self.crash_nodes([REPLICAS[wait_until_healthy()]]):
            self.suspend_clients(list(range(self.client_count)), "--all")
        with self.pause_nodes([REPLICAS[wait_until_healthy()]]):
            self.rotate_stream_key()
        wait_until_healthy()
        self.record_archived_history()
        with self.limit_client(1):
            self.actions["promotions"].append({"start_ms": get_time_ms()})
            run_admin_command("promote", "--site=west")
            time.sleep(self.action_seconds)
        wait_until_healthy()


def judge_records(run: LocalRun, options: list[str]) -> None:
    Path("faults.json").write_text(json.dumps(
        {"faults": run.faults, "backup_slot": run.backup_slot, **run.actions}))
    summaries = [Path(f"summary-{index}.json") for index in range(len(run.recorders))]
    for index, summary in enumerate(summaries):
        summary.write_text(run_command("fenceline-checker", "summarize", f"record-{index}"))
    subprocess.run(
        ["fenceline-checker", "judge", "--faults=faults.json", *options, *summaries], check=True)


def run_check(run: LocalRun, program_directory: str, judge_options: list[str]) -> None:
    os.environ["PATH"] = os.path.abspath(program_directory) + os.pathsep + os.environ["PATH"]
    with run.exit_stack as exit_stack:
        os.chdir(exit_stack.enter_context(tempfile.TemporaryDirectory()))
        run.start_cluster()
        wait_until_healthy()
        run.start_recorders(downtimes=[2 * index for index in range(SHARD_COUNT)])
        run.inject_all_faults()
        for recorder in run.recorders:
            recorder.terminate()
        run.wait_for_recorders()
        run_command("fenceline", "verify", CLUSTER_OPTION)
        run.kill_nodes(GATEWAYS + REPLICAS + MEMORY_NODES)
        judge_records(run, judge_options)
        for path in Path("cluster/data").glob("memory-*/*"):
            assert b"PLAINTEXT" not in path.read_bytes(), f"P7: {path} holds an unencrypted order"


if __name__ == "__main__":
    run_type = {"faults": LocalRun, "restore": RestoreRun, "operator": OperatorRun}[sys.argv[2]]
    run_check(run_type(), sys.argv[1], sys.argv[3:])
