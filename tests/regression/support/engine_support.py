"""Starts copies of programs/order_book_engine.py, and reads their messages from the log."""
import json
from pathlib import Path
from typing import Any

from cluster_harness import NULL, Cluster, Process, get_script_command
from fenceline import Subscriber


def start_engine(
    cluster: Cluster, name: str, directory: Path | None = None, **options: object
) -> Process:
    options = {"client_id": 9, "snapshot_path": str(cluster.root / name / "snapshot"), **options}
    with open(cluster.root / f"engine-{name}.log", "a") as log:
        return cluster.popen(
            [
                *get_script_command("order_book_engine"),
                directory or cluster.dir,
                json.dumps(options),
            ],
            stdout=NULL,
            stderr=log,
        )


def read_engine_log(cluster: Cluster, name: str) -> str:
    return (cluster.root / f"engine-{name}.log").read_text()


def read_messages(cluster: Cluster, **options: Any) -> list[bytes]:
    """Returns the payloads of all addressed messages except the periodic VOLUME."""
    with Subscriber(cluster.dir, should_follow=False, timeout=60, **options) as subscriber:
        return [order.message.payload for order in subscriber.iterate_orders()
                if order.message and not order.message.payload.startswith(b"VOLUME")]
