"""A cluster on the data of tests/fixtures/write-release, stage `retained`, or of write-archive."""
import shutil
import subprocess
import tomllib
from pathlib import Path

from cluster_harness import LIGHT, Cluster

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


class ReleaseCluster(Cluster):
    """Its nodes have their high-water marks, as in an upgrade without a reboot."""

    def __init__(self, release: str = "0.3.0", kind: str = "release") -> None:
        super().__init__()
        archive_path = FIXTURE_DIRECTORY / f"{kind}-{release}.tar.xz"
        subprocess.run(["tar", "-xf", archive_path, "-C", self.root, "retained"], check=True)
        self.stage_directory = self.root / "retained"
        shutil.rmtree(self.dir)
        shutil.move(self.stage_directory / "cluster", self.dir)
        config_path = self.dir / "cluster.toml"
        self.config = tomllib.loads(config_path.read_text())
        self.base = self.config["replicas"][0]["port"]
        settings = "".join(f"{key} = {value}\n" for key, value in LIGHT.items())
        text = config_path.read_text().replace(self.config["runtime_directory"], self.shm)
        config_path.write_text(text.replace("[tuning]\n", "[tuning]\n" + settings))
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        for index in range(5):
            directory = Path(self.shm) / f"fenceline-{self.config['cluster_id']}-memory-{index}"
            directory.mkdir(mode=0o700)
            shutil.copy(self.stage_directory / f"mark-{index}", directory / f"mark-{boot_id}")
