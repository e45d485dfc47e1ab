"""D1: an unplanned promotion must read, or at least name, old memory nodes that stall for 2 s.

The old site cannot reach the standby's mirror, which misses 100 acknowledged orders. All but two
memory nodes are then lost. Both survivors are paused for the first 2 s of `promote`, although
`status` has just reached them. With --control they are not paused.
"""
import signal
import time

from cluster_harness import NODES, NULL, PIPE, Cluster, get_memory_states
from operator_support import get_group_id, start_nodes_in_groups
from promotion_support import SMALL_SITE, describe_result, load_firewall_rules, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

SURVIVORS = [("memory", 3), ("memory", 4)]
MIRROR_GROUP_ID = 6000

expect_failure()

with Cluster() as cluster:
    start_nodes_in_groups(cluster)
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_servers(west.list_servers("memory") + west.list_servers("replica"))
    cluster.spawn("mirror", "--id", 0, dir=west.directory, stderr=NULL, group=MIRROR_GROUP_ID)
    west.wait_for_mirrors("current")
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    groups = f"{get_group_id(NODES[0])}-{get_group_id(NODES[4])}"
    load_firewall_rules([
        f"meta skgid {MIRROR_GROUP_ID} th dport {cluster.base + 20}-{cluster.base + 24} drop",
        f"meta skgid {groups} th dport {cluster.base + 170} drop",
    ])
    last_slot = commit_orders(cluster, 100, size=10)
    time.sleep(3)
    for node in NODES:
        if node not in SURVIVORS:
            cluster.kill(*node)
    if "down" in get_memory_states(cluster)[3:]:
        fail_setup("status does not reach the survivors")

    for node in [] if IS_CONTROL else SURVIVORS:
        cluster.nodes[node].send_signal(signal.SIGSTOP)
    arguments = west.get_promote_arguments("--old-site-is-stopped")
    promotion = cluster.spawn(*arguments, stdout=PIPE, stderr=PIPE)
    time.sleep(2)
    for node in SURVIVORS:
        cluster.nodes[node].send_signal(signal.SIGCONT)
    output, errors = promotion.communicate(timeout=90)
    print(describe_result((promotion.returncode, output, errors)))
    if promotion.returncode != 0:
        west.promote("--old-site-is-stopped")
    slot_count = len(read_slots(cluster, 1)[0])
    finish(
        slot_count == last_slot or "memory-3" in errors,
        f"expected {last_slot} acknowledged orders, or a warning that names the survivors; got "
        f"{slot_count} and {errors!r}",
    )
