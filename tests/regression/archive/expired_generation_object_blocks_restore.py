"""After a lifecycle rule has expired the oldest objects, the remaining history must be restorable.

The rule deletes every object that was written before a cutoff time. The control exempts
generations/.
"""
import time

from archive_helpers import read_archive_status, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import NODES, SMALL, STABLE, Cluster, wait_until
from mock_s3 import MockS3
from restore_helpers import commit_orders, erase_node
from verdict import IS_CONTROL, fail_setup, finish

LOCATION = "s3://venue/orders"

with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    store = MockS3()
    cluster.env |= store.environment
    cluster.start_all()
    start_archiving_mirror(cluster, 0, LOCATION)
    wait_for_archived_slot(cluster, LOCATION, commit_orders(cluster, 3000), 30)
    cutoff_time = time.time()
    first_slot = commit_orders(cluster, 3000)
    wait_for_archived_slot(cluster, LOCATION, first_slot, 30)
    for key, write_time in list(store.write_times.items()):
        if write_time < cutoff_time and not (IS_CONTROL and "/generations/" in key):
            del store.objects[key]
    last_slot = commit_orders(cluster, 3000)
    if not wait_until(
        lambda: cluster.metrics("mirror", 0)["archive_watermark_slot"] > last_slot - 1500, 20
    ):
        fail_setup(f"the archive did not advance: {cluster.log('mirror', 0)}")
    time.sleep(2)
    status = read_archive_status(cluster)

    for node in [*NODES, ("mirror", 0)]:
        cluster.kill(*node)
    erase_node(cluster, 0)
    arguments = ("restore", "--id", 0, "--input", LOCATION, "--from", first_slot)
    exit_code, output, errors = cluster.run(*arguments)
    if exit_code != 0:
        print("with --generation 0:", cluster.run(*arguments, "--generation", 0))
    finish(
        exit_code == 0 and f"through slot {last_slot}," in output,
        f"expected a restore of slots {first_slot} to {last_slot}; got exit code {exit_code}: "
        f"{(errors or output)!r}; the mirror had reported {status}",
    )
