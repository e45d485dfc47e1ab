"""An unplanned promotion must keep the orders that three intact, rebooted memory nodes prove.

Two memory nodes are down, and the standby's mirror misses the last 100 acknowledged orders. The
site loses power, and the three memory nodes boot again with their disks, as the guide advises.
With --control they only crash, and their hosts do not reboot.
"""
import fenceline
from cluster_harness import NODES, Cluster, get_memory_states, wait_until
from promotion_support import SMALL_SITE, describe_result, read_slots
from restore_helpers import commit_orders, remove_runtime_directory, start_memory_nodes
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    cluster.kill("memory", 3)
    cluster.kill("memory", 4)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    west.kill_servers([("mirror", 0)])
    with fenceline.Client(cluster.dir, 1) as client:
        last_slot = client.commit_all(b"late-%d" % number for number in range(100))[-1].slot
        for node in reversed(NODES):
            cluster.nodes[node].kill()
    for node in NODES:
        cluster.nodes[node].wait()
    for node_id in [] if IS_CONTROL else range(5):
        remove_runtime_directory(cluster, node_id)
    start_memory_nodes(cluster, range(3))
    west.start_servers([("mirror", 0)])
    if not wait_until(lambda: cluster.status()["standby"]["ready"], 30):
        fail_setup("the standby is not ready")
    wait_until(lambda: "waiting" not in get_memory_states(cluster), 2)
    print(get_memory_states(cluster))

    result = cluster.run(*west.get_promote_arguments("--old-site-is-stopped"), timeout=90)
    print(describe_result(result))
    slot_count = len(read_slots(cluster, 1)[0]) if result[0] == 0 else 0
    finish(
        slot_count == last_slot or (result[0] == 1 and "vote-from-disk" in result[2]),
        f"expected {last_slot} acknowledged orders; got {slot_count} and {result[2]!r}",
    )
