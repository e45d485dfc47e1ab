"""GW5: a login with a wrong session name must not disturb another login of its account.

200 members log in at once, and each account then gets a second login with an invalid session name.
That repeats up to 8 times. The gateway's clock is 1 s ahead; with --control it is correct.
"""
import collections
import time

from cluster_harness import Cluster, get_program_path
from gateway_support import Gateway, write_logins
from raw_login import read_result, send_login
from verdict import IS_CONTROL, finish

MEMBER_COUNT, ROUND_COUNT = 200, 8


with Cluster(clients=2 * MEMBER_COUNT) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(2 * MEMBER_COUNT), "answers"))
    cluster.env = {
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "0" if IS_CONTROL else "1",
    }
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    port = gateway.order_port
    for _ in range(ROUND_COUNT):
        connections = [send_login(port, index) for index in range(MEMBER_COUNT)]
        invalid_connections = [send_login(port, index, "WRONG") for index in range(MEMBER_COUNT)]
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
