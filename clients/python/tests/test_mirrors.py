"""Subscribers that follow a mirror."""

import os
import subprocess
from pathlib import Path

import pytest
from conftest import create_cluster

from fenceline import Client, FencelineError, Subscriber


def test_subscriber_reads_from_a_mirror(tmp_path: Path) -> None:
    port = int(subprocess.check_output(["fenceline-reserve-ports", str(os.getpid())]))
    with create_cluster(tmp_path / "cluster") as directory:
        options = ["--id=0", "--host=127.0.0.1", f"--port={port}", f"--metrics-port={port + 1}"]
        command = ["fenceline", "admin", f"--cluster={directory}", "add-mirror", *options]
        subprocess.run(command, check=True)
        with subprocess.Popen(["fenceline", "dev", directory]) as process:
            try:
                with Client(directory, client_id=0) as client:
                    client.commit(b"buy")
                with Subscriber(directory, source="mirrors", should_follow=False) as subscriber:
                    assert [order.payload for order in subscriber.iterate_orders()] == [b"buy"]
                with pytest.raises(FencelineError, match="mirror-1 is not in"):
                    Subscriber(directory, source="mirrors", preferred_mirror_id=1)
            finally:
                process.terminate()


def test_invalid_source_is_refused(stopped_cluster: Path) -> None:
    with pytest.raises(FencelineError, match="lists no mirror"):
        Subscriber(stopped_cluster, source="mirrors")
    with pytest.raises(ValueError, match="source is 'archive'"):
        Subscriber(stopped_cluster, source="archive")  # type: ignore[arg-type]
