#!/usr/bin/python3
"""Runs the black-box check on emulated small machines. It needs root and 22 cores.

Each machine is a network namespace with its own cores and a fenceline-machine-emulator, which gets
any further options. All processes and devices end with this program.
"""
import argparse
import contextlib
import itertools
import os
import sys
import time

from run_local_check import (MEMORY_NODES, REPLICAS, SHARD_COUNT, Fault, LocalRun, Node, run_check,
                             run_command, wait_until_healthy)

RECORDERS = [("recorder", index) for index in range(SHARD_COUNT)]
# This program's own namespace, from which it runs `fenceline status`.
OPERATOR = ("operator", 0)
MACHINES = REPLICAS + MEMORY_NODES + RECORDERS + [OPERATOR]
CORE_COUNTS = {"replica": 2, "memory": 1, "recorder": 3, "operator": 1}
# Longer than the 5 s of P5, so that the next outage cannot excuse a slow recovery.
RECOVERY_SECONDS = 7


def get_name(machine: Node) -> str:
    return f"{machine[0]}-{machine[1]}"


def get_host(machine: Node, network: str = "10.1.0") -> str:
    return f"{network}.{MACHINES.index(machine) + 1}"


def run_ip(namespace: str, *commands: str) -> None:
    for command in commands:
        run_command("ip", "-netns", namespace, *command.split())


def connect_machine(machine: Node) -> None:
    name = get_name(machine)
    run_ip("switch", f"link add name {name} mtu 65000 type veth peer eth0 mtu 65000 netns {name}",
           f"link set {name} master bridge0 up")
    run_ip(name, f"address add {get_host(machine, '10.0.0')}/24 dev eth0", "link set eth0 up",
           "link set lo up", "tuntap add tunnel0 mode tun",
           f"address add {get_host(machine)}/24 dev tunnel0",
           "link set tunnel0 mtu 60000 txqueuelen 10000 up")


class SaturatedRun(LocalRun):
    client_count = 2000

    def __init__(self, options: argparse.Namespace, emulator_options: list[str]) -> None:
        super().__init__()
        self.fault_seconds = options.fault_seconds
        self.load_options = [f"--orders-per-second={options.orders_per_second}", "--threads=2"]
        self.emulator_options = emulator_options
        cores = map(str, sorted(os.sched_getaffinity(0)))
        self.cores = {machine: ",".join(itertools.islice(cores, CORE_COUNTS[machine[0]]))
                      for machine in MACHINES}
        if not self.cores[OPERATOR]:
            sys.exit(f"the machines need {sum(CORE_COUNTS[role] for role, _ in MACHINES)} cores")

    def get_host(self, machine: Node) -> str:
        return get_host(machine)

    def get_launcher(self, machine: Node) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{get_name(machine)}",
                "taskset", "--cpu-list", self.cores[machine]]

    def start_cluster(self) -> None:
        run_command("mount", "--types=tmpfs", "tmpfs", "/run")
        run_command("ip", "netns", "attach", get_name(OPERATOR), str(os.getpid()))
        for name in ["switch", *map(get_name, MACHINES[:-1])]:
            run_command("ip", "netns", "add", name)
        run_ip("switch", "link add name bridge0 up type bridge")
        for machine in MACHINES:
            connect_machine(machine)
            self.start_process(machine, "fenceline-machine-emulator", *self.emulator_options)
        super().start_cluster()

    def cut_links(self, effect: str, nodes: list[Node], peers: list[Node]) -> Fault:
        def change_routes(action: str) -> None:
            for pair in itertools.product(nodes, set(peers) - set(nodes)):
                for sender, receiver in itertools.permutations(pair):
                    run_ip(get_name(sender),
                           f"route {action} blackhole {get_host(receiver, '10.0.0')}")

        return self.record_fault(
            effect, nodes, lambda _: change_routes("add"), lambda _: change_routes("delete"))

    def inject_fault(self, fault: Fault) -> Node:
        super().inject_fault(fault)
        time.sleep(RECOVERY_SECONDS)
        return REPLICAS[wait_until_healthy()]

    def inject_all_faults(self) -> None:
        leader = self.inject_fault(contextlib.nullcontext())
        successor = REPLICAS[(leader[1] + 1) % len(REPLICAS)]
        leader = self.inject_fault(self.cut_links("impaired", [leader, successor], RECORDERS))
        self.inject_fault(self.crash_nodes([leader]))
        self.inject_fault(self.cut_links("down", MEMORY_NODES[:3], MACHINES))
        self.inject_fault(self.erase_directory(MEMORY_NODES + REPLICAS, "runtime"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("program_directory")
    parser.add_argument("--orders-per-second", type=int, default=300_000)
    parser.add_argument("--fault-seconds", type=float, default=8)
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    options, emulator_options = parser.parse_known_args()
    if not options.in_namespaces:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, *sys.argv, "--in-namespaces"])
    run_check(SaturatedRun(options, emulator_options), options.program_directory, [])


if __name__ == "__main__":
    main()
