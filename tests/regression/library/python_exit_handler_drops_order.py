"""PY1: `submit` needs no further call to send, and the end of the program waits for its outcome.

A program commits an order, is idle for 6 s, and submits CANCEL ALL from an `atexit` handler. With
--control it submits that order in its last statement instead.
"""
import sys
import time

from cluster_harness import PIPE, Cluster, run_checked
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

PROGRAM = """
import atexit, sys, time
from fenceline import Client

def cancel_orders():
    print("accepted as order", client.submit(b"CANCEL ALL"))

client = Client(sys.argv[1], 1)
client.commit(b"BUY 100 23647")
time.sleep(6)
if sys.argv[2] == "True":
    cancel_orders()
else:
    atexit.register(cancel_orders)
"""

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    command = [sys.executable, "-c", PROGRAM, cluster.dir, IS_CONTROL]
    process = cluster.popen(command, stdout=PIPE, stderr=PIPE)
    output, errors = process.communicate(timeout=60)
    time.sleep(2)
    lines = run_checked(cluster, "tail", "--no-follow").splitlines()
    payloads = [line.split("\t")[2] for line in lines]
    if not payloads:
        fail_setup(f"the first order is missing: {errors[-300:]}")
    finish(
        "CANCEL ALL" in payloads or "accepted" not in output or errors,
        f"expected CANCEL ALL in the log, or an error; got {payloads}, output {output.strip()!r}, "
        f"exit code {process.returncode} and standard error {errors[-200:]!r}",
    )
