"""D4: an unplanned promotion must keep, list or save acknowledged orders that a survivor stores.

The standby's mirror is down while 100 orders are acknowledged. All nodes but memory-4 are lost
directly after the last acknowledgment. With --control the mirror runs, and has those orders.
"""
import re
import shutil
import signal

import fenceline
from cluster_harness import NODES, Cluster
from promotion_support import SMALL_SITE, describe_result, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

SURVIVOR = ("memory", 4)

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    stopped_mirrors = [] if IS_CONTROL else [("mirror", 0)]
    west.kill_servers(stopped_mirrors)
    with fenceline.Client(cluster.dir, 1) as client:
        last_slot = client.commit_all(b"late-%d" % number for number in range(100))[-1].slot
        if IS_CONTROL:
            wait_for_mirrored_slot(cluster, 0, last_slot)
        for node in reversed(NODES):
            if node != SURVIVOR:
                cluster.nodes[node].send_signal(signal.SIGKILL)
    # In the cluster directory, `inspect` would also read the disks of the lost nodes.
    directory = cluster.root / "without-data"
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data", "sites"))
    stored_rows = re.findall(r"^(\w+)\t(\d+)\t", cluster.run("inspect", dir=directory)[1], re.M)
    if len(stored_rows) != last_slot:
        fail_setup(f"the survivor stores {len(stored_rows)} of {last_slot} orders")
    print("inspect ends with", stored_rows[-1])
    west.start_servers(stopped_mirrors)
    west.wait_for_mirrors("disconnected")

    result = cluster.run(*west.get_promote_arguments("--old-site-is-stopped"), timeout=90)
    print(describe_result(result))
    is_listed = "late-99" in result[1] or any(cluster.dir.glob("dropped-orders/*"))
    slot_count = len(read_slots(cluster, 1)[0]) if result[0] == 0 else 0
    finish(
        slot_count == last_slot or is_listed or (result[0] == 1 and "prove" in result[2]),
        f"expected {last_slot} acknowledged orders, or a list of the dropped ones; got "
        f"{slot_count}, and is_listed={is_listed}",
    )
