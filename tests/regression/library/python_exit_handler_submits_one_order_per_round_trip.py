"""PY1: after the main thread's end, each `submit` waits for its outcome, so an exit takes 30 s.

A daemon thread submits a queue of orders, and an exit handler gives it 5 s to finish. With
--control the main thread calls that handler itself.
"""
import sys
import time

from cluster_harness import Cluster
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 20_000
PROGRAM = f"""
import atexit, queue, sys, threading
from fenceline import Client

orders = queue.Queue()

def send_orders():
    with Client(sys.argv[1], 1) as client:
        while order := orders.get():
            client.submit(order)

def stop_sender():
    orders.put(None)
    sender.join(5)

sender = threading.Thread(target=send_orders, daemon=True)
sender.start()
for number in range({ORDER_COUNT}):
    orders.put(b"CANCEL %d" % number)
stop_sender() if {IS_CONTROL} else atexit.register(stop_sender)
"""

with Cluster() as cluster:
    cluster.start_all()
    start_time = time.monotonic()
    if cluster.popen([sys.executable, "-c", PROGRAM, cluster.dir]).wait(60) != 0:
        fail_setup("the program failed")
    exit_seconds = time.monotonic() - start_time
    time.sleep(1)
    committed_count = cluster.status()["last_slot"]
    finish(
        committed_count == ORDER_COUNT,
        f"expected {ORDER_COUNT} committed orders; got {committed_count}, and an exit after"
        f" {exit_seconds:.1f} s",
    )
