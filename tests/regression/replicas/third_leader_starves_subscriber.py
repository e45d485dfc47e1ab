"""A leader that skips memory nodes must not starve a subscriber, even after f others did.

Replicas 0, 1 and 2 lose their links to memory nodes 3 and 4. Replicas 0 and 1 restart in turn with
repaired links. The subscriber then loses its link to memory node 0.
--control reaches the same topology without the earlier cuts. --one-liar uses f = 1, and two
standing cuts with no repair.
"""
import sys
import time

from cluster_harness import wait_until
from fenceline import Client
from sized_cluster import Host, SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

SUBSCRIBER_HOST = ("client", 0)
has_one_liar, is_control = "--one-liar" in sys.argv, IS_CONTROL
acknowledgment_times: dict[int, float] = {}


def commit_orders(client: Client, seconds: float) -> None:
    end_time = time.time() + seconds
    while time.time() < end_time:
        if not (slot := client.commit(b"order", timeout=10).slot):
            fail_setup("an order was not acknowledged in 10 s")
        acknowledgment_times[slot] = time.time()
        client.poll(0.02)


def list_cuts(*replicas: int) -> list[tuple[Host, Host]]:
    return [(("replica", replica), ("memory", node)) for replica in replicas for node in (3, 4)]


with SizedCluster(liar_count=1 if has_one_liar else 2) as cluster:
    cluster.create_network()
    cluster.start_all()
    last_leader = 1 if has_one_liar else 2
    if not cluster.set_leader(last_leader if is_control else 0):
        fail_setup("the leadership transfer failed")
    records = cluster.start_subscriber(SUBSCRIBER_HOST)
    with Client(cluster.dir, 0) as client:
        commit_orders(client, 2)
        first_cuts = list_cuts(last_leader) if is_control else list_cuts(*range(last_leader + 1))
        cluster.cut_links(first_cuts)
        commit_orders(client, 4)
        if not has_one_liar:
            for replica in (0, 1):
                cluster.kill("replica", replica)
                cluster.cut_links([cut for cut in first_cuts if cut[0][1] > replica])
                time.sleep(0.5)
                cluster.start("replica", replica)
                commit_orders(client, 5)
        standing_cuts = first_cuts if has_one_liar else list_cuts(last_leader)
        cluster.cut_links(standing_cuts)
        commit_orders(client, 4)
        if not wait_until(lambda: len(records) == len(acknowledgment_times), 5):
            fail_setup("the subscriber lagged before its link was cut")
        cluster.cut_links([*standing_cuts, (SUBSCRIBER_HOST, ("memory", 0))])
        commit_orders(client, 15)
    wait_until(lambda: len(records) == len(acknowledgment_times), 5)
    status = cluster.status()
    print(
        {
            key: status.get(key)
            for key in ("leader", "term", "path", "committing", "tolerable_failures")
        }
    )
    delivery_times = {row["slot"]: row["delivery_time"] for row in records}
    longest_wait = max(
        delivery_times.get(slot, time.time()) - start
        for slot, start in acknowledgment_times.items()
    )
    finish(
        longest_wait < 5,
        f"expected each of {len(acknowledgment_times)} acknowledged orders at the subscriber "
        f"within 5 s, got {len(records)} orders and a wait of {longest_wait:.1f} s",
    )
