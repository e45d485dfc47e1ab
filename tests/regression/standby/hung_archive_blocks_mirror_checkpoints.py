"""R5: subscribers that wait for a hung archive must not block the mirror's other consumers.

The archive is a bindfs mount whose server is paused. Four subscribers ask for slots that only the
archive holds, and a fifth asks for the newest slot. With --control, only three ask for the archive.
"""
import signal
import subprocess
import time

from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import NULL, SMALL, Cluster, run_checked, wait_until
from promotion_support import get_mirror_status
from restore_helpers import commit_orders
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    storage, archive = cluster.root / "storage", cluster.root / "archive"
    storage.mkdir()
    archive.mkdir()
    file_server = cluster.popen(["bindfs", "-f", storage, archive])
    try:
        if not wait_until(archive.is_mount, 10):
            fail_setup("bindfs did not mount the archive")
        cluster.start_all()
        start_archiving_mirror(cluster, 0, archive)
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "4MB", "--force")
        last_slot = commit_orders(cluster, 2000, size=8000)
        wait_for_archived_slot(cluster, archive, last_slot, 60)
        if not wait_until(lambda: get_mirror_status(cluster, 0)["first_slot"] > 500, 30):
            fail_setup(f"the mirror has removed too little: {get_mirror_status(cluster, 0)}")

        file_server.send_signal(signal.SIGSTOP)
        for _ in range(3 if IS_CONTROL else 4):
            cluster.spawn("tail", "--source", "mirrors", "--from", 300, stdout=NULL, stderr=NULL)
        time.sleep(2)
        arguments = ("--source", "mirrors", "--from", last_slot, "--to", last_slot, "--timeout", 15)
        exit_code, output, errors = cluster.run("tail", *arguments)
        state = get_mirror_status(cluster, 0)["state"]
    finally:
        file_server.send_signal(signal.SIGCONT)
        subprocess.run(["umount", "--lazy", archive])
    finish(
        exit_code == 0 and output,
        f"expected slot {last_slot} from the mirror, which is {state}, within 15 s; got exit code "
        f"{exit_code} and {errors!r}",
    )
