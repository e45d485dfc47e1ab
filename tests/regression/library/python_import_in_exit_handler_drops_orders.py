"""PY1: a program whose exit handler is the first to import `threading` ends without its orders.

The handler imports the package, connects, and submits without a flush. The interpreter has already
skipped its wait for threads, and `threading` takes the main thread for alive. With --control the
program imports the package at its start.
"""
import sys
import time

from cluster_harness import Cluster
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDER_COUNT = 20
PROGRAM = f"""
import atexit, sys
{"import fenceline" if IS_CONTROL else ""}

@atexit.register
def cancel_orders():
    from fenceline import Client
    client = Client(sys.argv[1], 1)
    for _ in range({ORDER_COUNT}):
        client.submit(b"CANCEL")
"""

# The background thread can deliver the orders before the process ends.
expect_failure(is_timing_dependent=True)
with Cluster() as cluster:
    cluster.start_all()
    if cluster.popen([sys.executable, "-c", PROGRAM, cluster.dir]).wait(60) != 0:
        fail_setup("the program failed")
    time.sleep(1)
    committed_count = cluster.status()["last_slot"]
    finish(
        committed_count == ORDER_COUNT,
        f"expected {ORDER_COUNT} committed orders; got {committed_count}",
        is_within_ceiling=committed_count < ORDER_COUNT,
    )
