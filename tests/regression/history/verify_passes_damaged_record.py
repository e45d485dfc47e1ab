"""W1, BK3: `verify` exits 0 for a running node with a damaged byte that its next start finds.

The byte is in a record between the batches. --control damages a byte of a batch instead.
"""
import time

from cluster_harness import STABLE, Cluster, get_data_directory, wait_for_fast_path, wait_until
from restore_helpers import commit_orders, corrupt_segment, wait_for_stored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

SEGMENT_BYTES, PAGE_BYTES = 4 << 20, 4096

expect_failure()

with Cluster(tuning={**STABLE, "segment_bytes": SEGMENT_BYTES}) as cluster:
    cluster.start_all()
    wait_for_fast_path(cluster)
    wait_for_stored_slot(cluster, range(5), commit_orders(cluster, 300))
    time.sleep(2)
    for replica_id in range(5):
        cluster.kill("replica", replica_id)
    segment = min(get_data_directory(cluster, 2).glob("*.seg"))
    contents = segment.read_bytes()[:SEGMENT_BYTES]
    end = len(contents.rstrip(b"\0"))
    # A page that ends in zeros ends with a trailer. Ciphertext has no such run.
    trailer_offsets = [
        offset - 1
        for offset in range(end // 2 // PAGE_BYTES * PAGE_BYTES, end, PAGE_BYTES)
        if not any(contents[offset - 32:offset])
    ]
    if not trailer_offsets:
        fail_setup(f"{segment.name} has no trailer before offset {end}")
    corrupt_segment(segment, 150_000 if IS_CONTROL else trailer_offsets[0], size=1)
    code = cluster.run("verify")[0]
    cluster.kill("memory", 2)
    cluster.start("memory", 2)
    is_damaged = bool(wait_until(lambda: "condition is damaged" in cluster.log("memory", 2), 5))
    finish(
        code == 1 or not is_damaged,
        f"expected exit code 1 from verify, or an intact disk at the next start; got exit code "
        f"{code} and {'a damaged' if is_damaged else 'an intact'} disk",
    )
