"""The state that the steps of a workflow share, with their load and their faults of mirrors.

A step draws only from `generator`, so a seed always takes the same steps. What a fault hits, and
which faults the operator then has to repair, depends on timing.
"""
import random
import shutil
from pathlib import Path

from deployment import Deployment, Server, Site, State
from history_checks import HistoryChecks
from order_ledger import Ledger, report_violation
from order_load import Load
from runbook_operator import Operator, log_line

RETENTION_LIMITS = (1_500_000, 2_500_000)


class Workflow:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment, self.ledger = deployment, Ledger()
        self.operator = Operator(deployment, self.ledger)
        self.checks = HistoryChecks(deployment, self.ledger)
        self.generator = random.Random()
        self.backups: list[Path] = []
        # A copy of the operator's directory from before each promotion, and that command.
        self.past_promotions: list[tuple[Path, tuple[object, ...]]] = []
        # Knows neither a standby nor a generation, so its clients stay at the site.
        self.site_client_directory = deployment.copy_operator_directory()
        self.foreign_archive = self._record_rehearsal()
        for server in deployment.site.servers:
            server.start()
        self.operator.wait_for_trading()

    def _record_rehearsal(self) -> Path:
        """Returns the backup of a copy of the new cluster, which has committed other orders."""
        deployment = self.deployment
        directory, backup = deployment.make_path("rehearsal"), deployment.make_path("backup")
        shutil.copytree(deployment.site.directory, directory)
        site = Site(deployment, directory)
        for server in site.servers:
            server.start()
        Load(deployment, Ledger(), 400, interval=0.002, directory=directory).wait_for_exit()
        self.operator.run_command("backup", "--output", backup, directory=directory)
        for server in site.servers:
            server.stop()
        for path in Path(deployment.shm).iterdir():
            shutil.rmtree(path)
        return backup

    def draw_boolean(self, probability: float = 0.5) -> bool:
        return self.generator.random() < probability

    def submit_orders(self, order_count: int) -> None:
        Load(self.deployment, self.ledger, order_count).wait_for_exit()

    def start_load(self, interval: float) -> Load:
        load = Load(self.deployment, self.ledger, order_count=300, interval=interval, client=1)
        if not load.wait_for_acknowledgment():
            report_violation("the site acknowledges no order")
        return load

    def install_archiver(self) -> None:
        """Waits for the first watermark, before which any empty location starts an archive."""
        self.operator.install_archiver()
        self.submit_orders(100)
        self.checks.wait_for_complete_archive()
        self.operator.wait_for_status(
            "an archived checkpoint",
            lambda status: status["mirrors"][-1].get("archive", {}).get("watermark_slot"),
        )

    def inject_fault(self, mirror: Server, must_be_silent: bool = False) -> None:
        deployment, archive = self.deployment, self.deployment.archive
        faults = ["pause", "stop", "stop"]
        if mirror is deployment.archiver and not must_be_silent:
            faults += ["unmount", "mount another archive"] * 2
        fault = self.generator.choice(faults)
        log_line(f"  fault of {mirror.name}: {fault}")
        if fault == "pause":
            mirror.pause()
        elif fault == "stop":
            mirror.stop()
        elif fault == "unmount":
            deployment.restart_archiver(archive.empty_volume)
        else:
            deployment.restart_archiver(self.foreign_archive)

    def inject_faults(self, probability: float, must_be_silent: bool = False) -> None:
        for mirror in self.deployment.list_mirrors():
            if self.draw_boolean(probability) and mirror.state != State.DESTROYED:
                self.inject_fault(mirror, must_be_silent)
