"""GW11: sessions and replays must continue on a full index disk, also after a planned restart.

The gateway stops with SIGTERM, another writer fills the disk of its index, and it starts again.
With --control the disk fills just after that start.
"""
import subprocess
from contextlib import suppress
from pathlib import Path

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

LOGIN_TIMEOUT_SECONDS = 15


def fill_disk(directory: Path) -> None:
    with suppress(OSError), open(directory / "other-writer", "ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    mount_point = cluster.root / "index"
    mount_point.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", mount_point]).returncode:
        fail_setup("cannot mount a tmpfs")
    gateway = Gateway(cluster, 0, ("--threads", 1, "--index-directory", mount_point))
    gateway.wait_until_healthy(60)
    members = [gateway.log_in(1)]
    members[0].send_orders(["before the restart"])
    if not members[0].wait_for_messages(1, 30):
        fail_setup(members[0].describe_state())
    gateway.stop_process()
    if not IS_CONTROL:
        fill_disk(mount_point)
    gateway.start_process()
    if IS_CONTROL:
        gateway.wait_until_healthy(60)
        fill_disk(mount_point)

    def try_login() -> bool:
        members.append(gateway.log_in(1, 1))
        return members[-1].is_accepted

    wait_until(try_login, LOGIN_TIMEOUT_SECONDS)
    member = members[-1]
    member.send_orders(["after the restart"])
    has_answers = member.wait_for_messages(2)
    errors = [line for line in gateway.read_log().splitlines() if " error: " in line]
    subprocess.run(["umount", "-l", mount_point])
    finish(
        has_answers,
        f"expected a login within {LOGIN_TIMEOUT_SECONDS} s and 2 answers; got "
        f"{len(member.messages)}, {member.describe_state()} and the log {errors[-1:]}",
    )
