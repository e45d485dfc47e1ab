"""With f = 0, no order may wait 5 s while the replicas reach everything but each other.

120 clients submit 2,000 orders/s, and the links between replicas are cut for 16 s. With --control,
no link is cut.
"""
import time

from network_cluster import NetworkCluster
from recorded_load import RecordedLoad
from verdict import IS_CONTROL, expect_failure

expect_failure(is_timing_dependent=True)

with NetworkCluster("--max-byzantine-replicas", "0", clients=120) as cluster:
    cluster.create_network()
    cluster.start_all()
    load = RecordedLoad(cluster, client_count=120, orders_per_second=2000)
    replicas = [("replica", index) for index in range(0 if IS_CONTROL else 5)]
    links = [link for replica in replicas for link in cluster.list_links(replica, peers=replicas)]
    cluster.drop_packets("replicas", links)
    time.sleep(16)
    cluster.drop_packets("replicas", [])
    time.sleep(3)
    load.judge_waits(ceiling_ms=21_000)
