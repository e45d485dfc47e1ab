"""R9: the archiver retries a damaged checkpoint of the mirror's own disk for ever.

One byte of the checkpoint at the archive's watermark is inverted in the stopped mirror's data
directory. The archive and the memory nodes hold intact copies. --control damages nothing.
"""
import json
import time

from archive_helpers import (
    list_objects,
    read_archive_status,
    start_archiving_mirror,
    wait_for_archived_slot,
)
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, corrupt_segment
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    start_archiving_mirror(cluster, 0, archive)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 2500), 20)
    time.sleep(2)
    cluster.nodes["mirror", 0].terminate()
    cluster.nodes["mirror", 0].wait()
    checkpoint = list_objects(archive, "checkpoints")[-1]
    digest_prefix = bytes.fromhex(checkpoint.name.split("-")[-1])
    segments = sorted((cluster.dir / "data" / "mirror-0").glob("*.seg"))
    matches = [(path, path.read_bytes().find(digest_prefix)) for path in segments]
    matches = [(path, offset) for path, offset in matches if offset >= 0]
    if not matches:
        fail_setup(f"the mirror's segments lack {checkpoint.name}")
    if not IS_CONTROL:
        corrupt_segment(*matches[0], size=1)
    cluster.start("mirror", 0)
    last_slot = commit_orders(cluster, 8000)

    def read_archived_slot() -> int:
        output = cluster.run("verify", "--archive", archive, "--json")[1]
        return int(json.loads(output or "{}").get("last_slot", 0))

    wait_until(lambda: read_archived_slot() == last_slot, 30)
    print(read_archive_status(cluster), cluster.log("mirror", 0)[-400:])
    retention_slot = cluster.metrics("memory", 0)["retention_slot"]
    finish(
        read_archived_slot() == last_slot,
        f"expected slot {last_slot} in the archive within 30 s; got slot {read_archived_slot()}, "
        f"and retention stands at slot {retention_slot:.0f}",
    )
