"""With BBR, 1% packet loss and 5 ms of delay must not make an order wait 5 s (P5).

With `--control`, no packet is lost.
"""
import time

from emulated_cluster import EmulatedCluster
from recorded_load import RecordedLoad
from verdict import IS_CONTROL

with EmulatedCluster(clients=200) as cluster:
    cluster.create_tunnels(
        "--delay-us=5000", f"--loss-percent={0 if IS_CONTROL else 1}", congestion_control="bbr"
    )
    cluster.start_all()
    load = RecordedLoad(cluster, client_count=200, orders_per_second=30_000)
    time.sleep(20)
    load.judge_waits()
