"""D2: an unplanned promotion must not give up a mirror's history without --ignore-mirrors.

Only mirror-5 holds 100 acknowledged orders when all voting nodes are lost. It is paused for the
first 12 s of `promote`. With --control it is not paused.
"""
import signal
import subprocess
from contextlib import suppress

from cluster_harness import NODES, PIPE, Cluster, run_checked
from promotion_support import SMALL_SITE, describe_result, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    run_checked(cluster, "admin", "add-mirror", "--id", 5, "--host", "127.0.0.1")
    cluster.start("mirror", 5)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    west.kill_servers([("mirror", 0)])
    last_slot = commit_orders(cluster, 100, size=10)
    wait_for_mirrored_slot(cluster, 5, last_slot)
    for node in NODES:
        cluster.kill(*node)
    west.start_servers([("mirror", 0)])
    west.wait_for_mirrors("disconnected")

    if not IS_CONTROL:
        cluster.nodes["mirror", 5].send_signal(signal.SIGSTOP)
    arguments = west.get_promote_arguments("--old-site-is-stopped")
    promotion = cluster.spawn(*arguments, stdout=PIPE, stderr=PIPE)
    with suppress(subprocess.TimeoutExpired):
        promotion.wait(12)
    cluster.nodes["mirror", 5].send_signal(signal.SIGCONT)
    output, errors = promotion.communicate(timeout=90)
    print(describe_result((promotion.returncode, output, errors)))
    if promotion.returncode != 0:
        west.promote("--old-site-is-stopped")
    slot_count = len(read_slots(cluster, 1)[0])
    finish(slot_count == last_slot, f"expected {last_slot} acknowledged orders; got {slot_count}")
