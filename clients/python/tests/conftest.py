"""Clusters on loopback for the tests. The build's `bin` directory must be on PATH."""

import os
import shutil
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest


@contextmanager
def create_cluster(directory: Path) -> Iterator[Path]:
    base_port = int(subprocess.check_output(["fenceline-reserve-ports", str(os.getpid())]))
    subprocess.run(["fenceline", "init", directory, f"--base-port={base_port}"], check=True)
    config = tomllib.loads((directory / "cluster.toml").read_text())
    try:
        yield directory
    finally:
        runtime_pattern = f"fenceline-{config['cluster_id']}-*"
        for path in [directory, *Path(config["runtime_directory"]).glob(runtime_pattern)]:
            shutil.rmtree(path, ignore_errors=True)


@pytest.fixture(scope="session")
def stopped_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with create_cluster(tmp_path_factory.mktemp("stopped")) as directory:
        yield directory


@pytest.fixture(scope="session")
def running_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with create_cluster(tmp_path_factory.mktemp("running")) as directory:
        with subprocess.Popen(["fenceline", "dev", directory]) as process:
            try:
                yield directory
            finally:
                process.terminate()
