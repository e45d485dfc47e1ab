"""HM1, HM2, CM8: once an outage is repaired and orders commit, the cluster must report
"committing".

Three memory nodes are down for 6 s. A `fenceline read` probe times out meanwhile; --control omits
it.
"""
import time

from cluster_harness import NODES, Cluster
from fenceline import Client, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

MAX_REPORT_DELAY_SECONDS = 5

with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, client_id=0) as trader:
        trader.commit(b"before the outage")
        for index in range(3):
            cluster.kill("memory", index)
        if IS_CONTROL:
            time.sleep(6)
        elif cluster.run("read", "--client", 1, "--timeout", 6)[0] == 0:
            fail_setup("the read succeeded without a memory majority")
        for index in range(3):
            cluster.start("memory", index)
        trader.commit(b"after the outage")
        start_time = time.monotonic()
        alarm_seconds = node_alarm_seconds = 0.0
        order_count = alarm_order_count = 0
        alarm_codes: list[int | None] = []
        while (elapsed := time.monotonic() - start_time) < 18:
            if trader.commit(b"order", timeout=1).status is not OrderStatus.COMMITTED:
                fail_setup("an order took over 1 s after the repair")
            order_count += 1
            codes = [cluster.get(*node, "health")[0] for node in NODES]
            if set(codes) != {200}:
                node_alarm_seconds = elapsed
            if not cluster.status()["committing"]:
                alarm_seconds, alarm_order_count, alarm_codes = elapsed, order_count, codes
            time.sleep(0.1)
    finish(
        max(alarm_seconds, node_alarm_seconds) < MAX_REPORT_DELAY_SECONDS,
        f"expected 'committing' within {MAX_REPORT_DELAY_SECONDS} s of the first acknowledgment, "
        f"got NOT COMMITTING for {alarm_seconds:.1f} s while {alarm_order_count} orders were "
        f"acknowledged (/health {alarm_codes}), and a 503 on some node for "
        f"{node_alarm_seconds:.1f} s",
    )
