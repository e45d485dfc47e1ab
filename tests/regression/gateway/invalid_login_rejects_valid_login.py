"""GW5: a login with a wrong session name must not disturb another login of its account.

200 members log in at once, and each account then gets a second login with an invalid session name.
That repeats up to 8 times. With --control the invalid logins use 200 other accounts.
"""
import collections
import time

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from raw_login import read_result, send_login
from verdict import IS_CONTROL, finish

MEMBER_COUNT, ROUND_COUNT = 200, 8


with Cluster(clients=2 * MEMBER_COUNT) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(2 * MEMBER_COUNT), "answers"))
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    port, client_offset = gateway.order_port, MEMBER_COUNT if IS_CONTROL else 0
    for _ in range(ROUND_COUNT):
        connections = [send_login(port, index) for index in range(MEMBER_COUNT)]
        invalid_connections = [
            send_login(port, client_offset + index, "WRONG") for index in range(MEMBER_COUNT)
        ]
        time.sleep(2)
        results = collections.Counter(map(read_result, connections))
        for connection in invalid_connections:
            connection.close()
        if results["trades"] != MEMBER_COUNT:
            break
        time.sleep(2)
    finish(
        results["trades"] == MEMBER_COUNT,
        f"expected {MEMBER_COUNT} valid logins to trade; got {dict(results)}",
    )
