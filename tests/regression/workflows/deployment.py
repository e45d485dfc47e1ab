"""The hosts of a workflow: sites of 3 + 3 nodes, mirrors and an archive, with their faults."""
import enum
import itertools
import os
import shutil
import signal
import subprocess
from pathlib import Path

import tomllib
from cluster_harness import BIN, LIGHT, NULL, Cluster, Process
from order_ledger import CHECKPOINT_INTERVAL_BYTES

SITE_OPTIONS = ("--replicas=3", "--memory-nodes=3")
TUNING = {
    **LIGHT,
    "checkpoint_interval_bytes": CHECKPOINT_INTERVAL_BYTES,
    "max_batch_bytes": 1 << 16,
    "segment_bytes": 1 << 19,
}
ARCHIVER_ID = 9
_group_ids = itertools.count(5000)


class State(enum.Enum):
    STOPPED = enum.auto()
    RUNNING = enum.auto()
    PAUSED = enum.auto()
    DESTROYED = enum.auto()


class Server:
    def __init__(self, cluster: Cluster, directory: Path, kind: str, index: int) -> None:
        self.cluster, self.directory, self.kind, self.id = cluster, directory, kind, index
        self.name = f"{kind}-{index}"
        self.state = State.STOPPED
        # Identifies the server's packets in firewall rules.
        self.group_id = next(_group_ids)
        # The source and the target of a bind mount that only this server sees.
        self.mount: tuple[Path, Path] | None = None
        self._process: Process | None = None

    def start(self) -> None:
        """Starts or resumes the server, unless it runs."""
        if self._process and self._process.poll() is None:
            self._process.send_signal(signal.SIGCONT)
        else:
            command: list[object] = [BIN / "fenceline", self.kind, "--id", self.id]
            if self.mount:
                script = 'mount --bind "$0" "$1" && shift && exec "$@"'
                command = ["unshare", "--mount", "sh", "-c", script, *self.mount, *command]
            with open(self.cluster.root / f"{self.directory.name}-{self.name}.log", "a") as log:
                self._process = self.cluster.popen(
                    [*command, "--cluster", self.directory],
                    stdout=NULL,
                    stderr=log,
                    group=self.group_id,
                )
        self.state = State.RUNNING

    def pause(self) -> None:
        if self._process and self.state == State.RUNNING:
            self._process.send_signal(signal.SIGSTOP)
            self.state = State.PAUSED

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
        if self.state != State.DESTROYED:
            self.state = State.STOPPED

    def destroy(self) -> None:
        """Kills the server, and removes its data directory and its high-water mark."""
        self.stop()
        shutil.rmtree(self.directory / "data" / self.name, ignore_errors=True)
        # The directory of membership N is site-N, except for the first.
        number = self.directory.name.partition("-")[2]
        membership = f"-membership-{number}" if number else ""
        for path in Path(self.cluster.shm).glob(f"fenceline-{'?' * 32}{membership}-{self.name}"):
            shutil.rmtree(path)
        self.state = State.DESTROYED

    def get_port(self, key: str) -> int:
        """Returns `port` or `metrics_port` of a mirror."""
        mirrors = tomllib.loads((self.cluster.dir / "cluster.toml").read_text())["mirrors"]
        return int(next(mirror[key] for mirror in mirrors if mirror["id"] == self.id))


class Site:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.name, self.directory = directory.name, directory
        names = sorted(path.stem.partition("-") for path in directory.glob("keys/*.key"))
        self.memory_nodes, self.replicas, self.mirrors = (
            [Server(cluster, directory, kind, int(name[2])) for name in names if name[0] == kind]
            for kind in ("memory", "replica", "mirror")
        )
        self.nodes = self.memory_nodes + self.replicas
        self.servers = self.mirrors + self.nodes


class Archive:
    """A volume that the mirror's host and the operator's machine mount independently."""

    def __init__(self, directory: Path, first_slot: int) -> None:
        self.location, self.volume = directory / "mount-point", directory / "volume"
        self.empty_volume = directory / "empty-volume"
        for path in (self.location, self.volume, self.empty_volume):
            path.mkdir(parents=True)
        # Earlier slots may have expired before the archive's hold was placed.
        self.first_slot = first_slot
        self.is_destroyed = self.is_mounted = False
        self.set_mounted(True)

    def set_mounted(self, is_mounted: bool) -> None:
        """Mounts or unmounts the volume on the operator's machine."""
        if is_mounted and not self.is_mounted:
            subprocess.run(["mount", "--bind", self.volume, self.location], check=True)
        elif self.is_mounted and not is_mounted:
            subprocess.run(["umount", "--lazy", self.location], check=True)
        self.is_mounted = is_mounted

    def destroy(self) -> None:
        self.set_mounted(False)
        shutil.rmtree(self.volume)
        self.is_destroyed = True


class Deployment(Cluster):
    """`dir` is the operator's directory. The archiving mirror has a host outside of all sites."""

    def __init__(self) -> None:
        super().__init__(*SITE_OPTIONS, clients=4, tuning=TUNING)
        self._name_numbers = itertools.count(1)
        shutil.copytree(self.dir, self.root / "first")
        shutil.rmtree(self.dir / "data")
        self.site = Site(self, self.root / "first")
        self.standby: Site | None = None
        self.archiver = Server(self, self.root / "archiver", "mirror", ARCHIVER_ID)
        (self.archiver.directory / "keys").mkdir(parents=True)
        self.archive = Archive(self.make_path("archive"), first_slot=1)

    def __exit__(self, *_: object) -> None:
        self.archive.set_mounted(False)
        super().__exit__()

    def make_path(self, prefix: str) -> Path:
        return self.root / f"{prefix}-{next(self._name_numbers)}"

    def copy_operator_directory(self) -> Path:
        path = self.make_path("copy")
        shutil.copytree(self.dir, path, ignore=shutil.ignore_patterns("sites", "generations"))
        return path

    def list_mirrors(self) -> list[Server]:
        return [self.archiver, *self.site.mirrors, *(self.standby.mirrors if self.standby else [])]

    def distribute_config(self) -> None:
        """Copies the operator's cluster.toml to the active site and to the archiving mirror."""
        for directory in (self.site.directory, self.archiver.directory):
            shutil.copy(self.dir / "cluster.toml", directory / "cluster.toml.new")
            os.replace(directory / "cluster.toml.new", directory / "cluster.toml")

    def restart_archiver(self, volume: Path) -> None:
        """Restarts the archiving mirror with `volume` at the archive's location."""
        self.archiver.stop()
        self.archiver.mount = (volume, self.archive.location)
        self.archiver.start()

    def repair_mirror(self, mirror: Server) -> None:
        if mirror.state == State.DESTROYED:
            return
        if mirror.mount and mirror.mount[0] != self.archive.volume:
            self.restart_archiver(self.archive.volume)
        mirror.start()

    def repair_all(self) -> None:
        """Ends every fault that has destroyed nothing."""
        for mirror in self.list_mirrors():
            self.repair_mirror(mirror)
        self.archive.set_mounted(not self.archive.is_destroyed)
