"""Operator steps shared by the scripts that read an archive or a backup."""
import json
import os
import shutil
from pathlib import Path

from cluster_harness import (
    PIPE,
    Cluster,
    JsonObject,
    Process,
    get_program_path,
    run_checked,
    wait_until,
)
from restore_helpers import commit_orders
from verdict import fail_setup, fail_test


def list_objects(directory: Path, kind: str) -> list[Path]:
    """Returns the objects of `kind`, which is "batches" or "checkpoints", oldest first."""
    return sorted(path for path in directory.glob(f"history/*/{kind}/*/*/*/*") if not path.suffix)


def start_paused_backup(cluster: Cluster, name: str, min_bytes: int) -> Process:
    """Returns a `backup` that has copied over `min_bytes` and waits for SIGCONT.

    The cluster must have the tuning SMALL, with which a backup makes about 6 calls per MiB.
    """
    environment = {
        "LD_PRELOAD": get_program_path("interruption_shim"),
        "PAUSE_AT_CALL": str(64 + 8 * (min_bytes >> 20)),
    }
    arguments = ("backup", "--output", cluster.root / name)
    process = cluster.spawn(*arguments, env=environment, stdout=PIPE, stderr=PIPE)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    paths = list_objects(cluster.root / f"{name}.partial-backup", "batches")
    if (byte_count := sum(path.stat().st_size for path in paths)) <= min_bytes:
        fail_setup(f"expected an unfinished backup of over {min_bytes} bytes; got {byte_count}")
    return process


def parse_rows(output: str) -> list[JsonObject]:
    return [json.loads(line) for line in output.splitlines()]


def export_rows(cluster: Cluster, *options: object) -> list[JsonObject]:
    return parse_rows(run_checked(cluster, "export", *options))


def list_orders(rows: list[JsonObject]) -> list[tuple[int, int, int, str]]:
    """Returns the members that `tail`, `inspect` and `export` share."""
    return [(row["slot"], row["timestamp_ns"], row["client"], row["payload"]) for row in rows]


def require_same_orders(subject: str, actual: list[JsonObject], expected: list[JsonObject]) -> None:
    if not expected or list_orders(actual) != list_orders(expected):
        ranges = [
            (len(rows), rows and (rows[0]["slot"], rows[-1]["slot"])) for rows in (expected, actual)
        ]
        fail_test(f"{subject}: expected the order count and slots {ranges[0]}; got {ranges[1]}")


def create_public_directory(cluster: Cluster) -> Path:
    """Returns a new cluster directory that holds only cluster.toml."""
    directory = cluster.root / "public"
    directory.mkdir()
    shutil.copy(cluster.dir / "cluster.toml", directory)
    return directory


def start_archiving_mirror(cluster: Cluster, mirror_id: int, location: object) -> None:
    options = ("--id", mirror_id, "--host", "127.0.0.1", "--archive", location)
    run_checked(cluster, "admin", "add-mirror", *options)
    cluster.start("mirror", mirror_id)


def read_archive_status(cluster: Cluster, mirror_id: int = 0) -> JsonObject:
    """Returns an empty object while the mirror does not answer."""
    return dict(cluster.status()["mirrors"][mirror_id].get("archive", {}))


def wait_for_archived_slot(cluster: Cluster, location: object, slot: int, timeout: float) -> None:
    def read_report() -> JsonObject:
        return dict(json.loads(cluster.run("verify", "--archive", location, "--json")[1] or "{}"))

    if not wait_until(lambda: read_report().get("last_slot") == slot, timeout):
        fail_test(f"expected slot {slot}; got {read_report()}\n{cluster.log('mirror', 0)}")
    run_checked(cluster, "verify", "--archive", location)


def wait_for_mirror_expiry(cluster: Cluster, mirror_id: int, slot: int) -> bool:
    """Returns whether the mirror has removed more than `slot`, and commits orders until it has.

    It removes whole intervals, and one of those can span most of a burst of orders.
    """
    def has_expired() -> bool:
        return cluster.metrics("mirror", mirror_id)["retention_slot"] > slot

    for _ in range(5):
        if wait_until(has_expired, 6):
            return True
        commit_orders(cluster, 2000, client=5)
    return has_expired()
