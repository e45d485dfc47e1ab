"""On hosts that permit only CUBIC, 1% packet loss and 5 ms of delay must not stall orders (P5).

With `--control`, the sockets use BBR.
"""
import time

from emulated_cluster import EmulatedCluster
from recorded_load import RecordedLoad
from verdict import IS_CONTROL

with EmulatedCluster(clients=200) as cluster:
    cluster.create_tunnels(
        "--delay-us=5000", "--loss-percent=1", congestion_control="bbr" if IS_CONTROL else "cubic"
    )
    cluster.start_all()
    load = RecordedLoad(cluster, client_count=200, orders_per_second=8_000)
    time.sleep(20)
    load.judge_waits()
