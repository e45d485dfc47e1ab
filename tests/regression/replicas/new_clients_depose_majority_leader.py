"""With f = 0, a follower that is cut off from the other replicas must cause no election loop.

Replica 4 loses its links to the other replicas. Every client and memory node still reaches all
five, so every client can move. 200 clients trade, and one `fenceline submit` starts per second.
--control cuts no link. --no-new-clients starts no `fenceline submit`.
"""
import re
import sys
import time

from cluster_harness import NULL, PIPE
from sized_cluster import SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

DURATION_SECONDS = 30
MAX_LEADER_CHANGES = 4


def list_terms(cluster: SizedCluster, replica_id: int, cause_pattern: str = "") -> list[str]:
    pattern = rf"entering (term \d+ led by replica.\d), cause: {cause_pattern}"
    return re.findall(pattern, cluster.log("replica", replica_id))


with SizedCluster(5, 5, 0, clients=300) as cluster:
    cluster.create_network()
    cluster.start_all()
    if not cluster.set_leader(0):
        fail_setup("replica 0 did not become the leader")
    bench = cluster.bench(DURATION_SECONDS + 14, 2000, 200)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.cut_links([(("replica", 4), ("replica", index)) for index in range(4)])
    # The leader changes directly after the cut do not count.
    time.sleep(12)
    initial_count = len(list_terms(cluster, 1))
    for index in range(DURATION_SECONDS):
        if "--no-new-clients" not in sys.argv:
            process = cluster.spawn("submit", "--client", 200 + index, stdin=PIPE, stdout=NULL)
            assert process.stdin is not None
            process.stdin.write("order\n")
            process.stdin.close()
        time.sleep(1)
    # A timeout of a connected replica shows a stall of the leader, which the cut does not cause.
    terms = list_terms(cluster, 1)[initial_count:]
    stall_terms = {term for index in range(4) for term in list_terms(cluster, index, "timeout")}
    terms = [term for term in terms if term not in stall_terms]
    report = bench.wait_for_report()
    print({key: report[key] for key in ("offered", "acknowledged", "ack_latency_us")})
    finish(
        len(terms) <= MAX_LEADER_CHANGES,
        f"expected at most {MAX_LEADER_CHANGES} leader changes in {DURATION_SECONDS} s, "
        f"got {len(terms)}: {terms}",
    )
