"""An operator who follows the runbooks and the commands' messages.

It gives up a source only if the test has destroyed it. It repairs any other source that a command
names, and repeats the command.
"""
import random
import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from cluster_harness import PIPE, CommandResult, JsonObject, get_program_path, wait_until
from deployment import SITE_OPTIONS, Archive, Deployment, Site, State
from history_checks import TIMEOUT_SECONDS, parse_orders
from order_ledger import Ledger, Orders, report_violation

# How long the operator waits for a state before it repairs every fault.
REPAIR_DELAY_SECONDS = 3
SEALED_NODE_DELAY_SECONDS = 15


def log_line(text: str) -> None:
    print(f"{time.strftime('%T')} {text}")


class Operator:
    def __init__(self, deployment: Deployment, ledger: Ledger) -> None:
        self.deployment, self.ledger = deployment, ledger
        self.unproven_flag = "--keep-unproven"
        # What the last command has listed before it got `unproven_flag`.
        self.unproven_slots: set[int] = set()
        self._standby_count = 0

    def _choose_flags(self, errors: str) -> list[str]:
        """Repairs the sources that `errors` names. Returns the flags that give up the others."""
        deployment, flags = self.deployment, []
        for mirror in deployment.list_mirrors():
            if f"--skip-mirror {mirror.id}" in errors and mirror.state == State.DESTROYED:
                flags.append(f"--skip-mirror={mirror.id}")
            elif re.search(rf"(?<!archive of )\b{mirror.name}\b", errors):
                deployment.repair_mirror(mirror)
        if f"--skip-archive {deployment.archiver.id}" in errors:
            if deployment.archive.is_destroyed:
                flags.append(f"--skip-archive={deployment.archiver.id}")
            else:
                deployment.archive.set_mounted(True)
        for node in deployment.site.memory_nodes:
            if node.name in errors and node.state == State.PAUSED:
                node.start()
        if "--keep-unproven" in errors:
            flags.append(self.unproven_flag)
        if "--allow-long-pause" in errors:
            flags.append("--allow-long-pause")
        return flags

    def _log_result(self, arguments: tuple[object, ...], exit_code: int | None, text: str) -> None:
        log_line(f"  {' '.join(map(str, arguments))}: exit code {exit_code}")
        for line in text.splitlines():
            if not line.startswith("unproven\t"):
                print(f"             {line[:400]}")

    def run_once(
        self, *arguments: object, directory: Path | None = None, kill_call_number: int = 0
    ) -> CommandResult:
        """Kills the command at `kill_call_number` of interruption_shim, unless that is 0."""
        environment = {
            "LD_PRELOAD": get_program_path("interruption_shim"),
            "KILL_AT_CALL": str(kill_call_number),
        }
        exit_code, output, errors = self.deployment.run(
            *arguments, dir=directory, env=environment, timeout=TIMEOUT_SECONDS
        )
        self._log_result(arguments, exit_code, output + errors)
        return exit_code, output, errors

    def run_command(
        self,
        *arguments: object,
        directory: Path | None = None,
        kill_call_number: int = 0,
        is_overlapped: bool = False,
    ) -> str:
        """Repeats a command until it exits with 0, and returns its standard output.

        Each run is killed at `kill_call_number` until one has reached that call. With
        `is_overlapped`, a second process runs beside the first.
        """
        flags: list[str] = []
        deadline = time.monotonic() + TIMEOUT_SECONDS
        previous_errors, self.unproven_slots = None, set()
        while True:
            command = (*arguments, *flags)
            second_process = is_overlapped and self.deployment.spawn(
                *command, dir=directory, stdout=PIPE, stderr=PIPE
            )
            exit_code, output, errors = self.run_once(
                *command, directory=directory, kill_call_number=kill_call_number
            )
            if second_process:
                second_output, second_errors = second_process.communicate()
                self._log_result(command, second_process.returncode, second_output + second_errors)
                if second_process.returncode == 0 and exit_code != 0:
                    return second_output
            if exit_code == 0:
                return output
            if exit_code == -9:
                kill_call_number = 0
                continue
            if exit_code != 1 or time.monotonic() > deadline:
                report_violation(f"{command} cannot finish; exit code {exit_code}: {errors}")
            self.unproven_slots.update(map(int, re.findall(r"^unproven\t(\d+)", output, re.M)))
            flags += [flag for flag in self._choose_flags(errors) if flag not in flags]
            if errors == previous_errors:
                self.deployment.repair_all()
                time.sleep(2)
            previous_errors, is_overlapped = errors, False

    def run_disturbed(
        self, generator: random.Random, *arguments: object, directory: Path | None = None
    ) -> str:
        """Like run_command, but draws whether the command is killed or overlapped."""
        kill_call_number = generator.choice([0, generator.randint(1, 14)])
        is_overlapped = arguments[0] == "admin" and generator.random() < 0.25
        return self.run_command(
            *arguments,
            directory=directory,
            kill_call_number=kill_call_number,
            is_overlapped=is_overlapped,
        )

    def read_dropped_orders(self, output: str) -> Orders:
        names = re.findall(r"The orders are in (\S+)\.$", output, re.M)
        return parse_orders("".join((self.deployment.dir / name).read_text() for name in names))

    def wait_for_status(
        self, description: str, predicate: Callable[[JsonObject], object]
    ) -> JsonObject:
        status: JsonObject = {}

        def has_status() -> object:
            nonlocal status
            status = self.deployment.status()
            return status.get("generation") is not None and predicate(status)

        if not wait_until(has_status, REPAIR_DELAY_SECONDS):
            log_line(f"  repairs all faults, because it waits for {description}")
            self.deployment.repair_all()
            if not wait_until(has_status, TIMEOUT_SECONDS):
                report_violation(f"expected {description}; got {self.deployment.run('status')[1]}")
        return status

    def wait_for_trading(self) -> int:
        """Returns the generation."""
        status = self.wait_for_status("a committing site", lambda status: status["committing"])
        return int(status["generation"])

    def wait_for_healthy_nodes(self) -> None:
        """Erases a node that stays sealed, as the runbook says after `accept-loss`."""
        erase_time = time.monotonic() + SEALED_NODE_DELAY_SECONDS

        def are_healthy(status: JsonObject) -> bool:
            nonlocal erase_time
            states = [node["state"] for node in status["memory_nodes"]]
            if states.count("healthy") == 2 and "sealed" in states:
                if time.monotonic() > erase_time:
                    node = self.deployment.site.memory_nodes[states.index("sealed")]
                    log_line(f"  erases {node.name}, which stays sealed")
                    node.destroy()
                    node.start()
                    erase_time += TIMEOUT_SECONDS
            return bool(status["committing"] and states == ["healthy"] * 3)

        self.wait_for_status("healthy memory nodes", are_healthy)

    def wait_for_standby(self) -> None:
        self.wait_for_status(
            "a ready standby",
            lambda status: status["standby"]["ready"] and status["standby"]["current"],
        )

    def set_retention(self, max_bytes: int) -> None:
        self.ledger.update_removable_slot()
        self.run_command("admin", "set-retention", "--max-bytes", max_bytes, "--force")
        self.ledger.update_removable_slot()
        self.ledger.retention_bytes = max_bytes

    def add_standby(self, mirror_count: int) -> Site:
        """Returns the site, of which no server runs yet."""
        deployment = self.deployment
        self._standby_count += 1
        name = f"site-{self._standby_count}"
        options = ("--mirrors", mirror_count, "--base-port", 13000 + 100 * self._standby_count)
        self.run_command("admin", "add-standby", "--site", name, *SITE_OPTIONS, *options)
        deployment.standby = Site(deployment, deployment.dir / "sites" / name)
        deployment.distribute_config()
        return deployment.standby

    def retire_site(self) -> Site:
        """Takes the steps after a promotion. Returns the old site, which is stopped."""
        deployment = self.deployment
        assert deployment.standby is not None
        old_site, deployment.site, deployment.standby = deployment.site, deployment.standby, None
        for server in old_site.servers:
            server.stop()
        for mirror in old_site.mirrors:
            self.run_command("admin", "remove-mirror", "--id", mirror.id)
        deployment.distribute_config()
        return old_site

    def install_archiver(self) -> None:
        """Gives the archiving mirror a new host, and a new archive if that is destroyed."""
        deployment, archiver = self.deployment, self.deployment.archiver
        if deployment.archive.is_destroyed:
            deployment.archive = Archive(deployment.make_path("archive"), first_slot=0)
        options = ("--host", "127.0.0.1", "--port", 12070, "--metrics-port", 12080)
        location = ("--archive", deployment.archive.location)
        self.run_command("admin", "add-mirror", "--id", archiver.id, *options, *location)
        if deployment.archive.first_slot == 0:
            self.ledger.update_removable_slot()
            deployment.archive.first_slot = self.ledger.max_removable_slot + 1
        shutil.copy(deployment.dir / "keys" / f"{archiver.name}.key", archiver.directory / "keys")
        deployment.distribute_config()
        deployment.restart_archiver(deployment.archive.volume)
