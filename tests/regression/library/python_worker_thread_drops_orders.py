"""PY1: `submit` needs no further call to send, and the end of the program waits for its outcome.

A program starts a worker thread, and its main thread returns. The worker submits 150 orders under a
limit of 10 orders/s, and then does other work for 20 s. With --control the main thread joins the
worker.
"""
import sys

from cluster_harness import PIPE, Cluster, run_checked
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDER_COUNT = 150
PROGRAM = """
import sys, threading, time
from fenceline import Client

def submit_orders():
    client = Client(sys.argv[1], 1)
    client.wait_until_ready()
    for index in range(int(sys.argv[2])):
        client.submit(b"BUY %d" % index)
    print("accepted", client.last_order_number)
    time.sleep(20)

worker = threading.Thread(target=submit_orders)
worker.start()
if sys.argv[3] == "True":
    worker.join()
"""

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-limit", "--client", 1, "--orders-per-second", 10)
    command = [sys.executable, "-c", PROGRAM, cluster.dir, ORDER_COUNT, IS_CONTROL]
    process = cluster.popen(command, stdout=PIPE, stderr=PIPE)
    output, errors = process.communicate(timeout=90)
    if f"accepted {ORDER_COUNT}" not in output and not errors:
        fail_setup(f"the program printed {output!r}")
    delivered_count = len(run_checked(cluster, "tail", "--no-follow").splitlines())
    finish(
        delivered_count == ORDER_COUNT or "FencelineError" in errors,
        f"expected {ORDER_COUNT} delivered orders; got {delivered_count}, exit code "
        f"{process.returncode} and standard error {errors[-200:]!r}",
    )
