"""A SIGTERM handler of a blocking Python client commits a last order and closes the session.

The signal arrives while the main loop waits in `poll(1)`. With --control the main loop waits in
`time.sleep` and calls `poll(0)`.
"""
import signal
import sys
import time

from cluster_harness import PIPE, Cluster, read_line, run_checked
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

PROGRAM = """
import signal, sys, time
from fenceline import Client

def shut_down(*_):
    client.commit(b"CANCEL ALL")
    client.close_session()
    sys.exit(0)

with Client(sys.argv[1], 1) as client:
    signal.signal(signal.SIGTERM, shut_down)
    client.commit(b"BUY 100 23647")
    print("ready")
    while True:
        if sys.argv[2] == "True":
            client.poll(0)
            time.sleep(1)
        else:
            client.poll(1)
"""

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    command = [sys.executable, "-c", PROGRAM, cluster.dir, IS_CONTROL]
    process = cluster.popen(command, stdout=PIPE, stderr=PIPE)
    if read_line(process) != "ready":
        fail_setup(process.communicate()[1])
    time.sleep(0.5)
    process.send_signal(signal.SIGTERM)
    errors = process.communicate(timeout=70)[1]
    is_delivered = "CANCEL ALL" in run_checked(cluster, "tail", "--no-follow")
    error_lines = [line for line in errors.splitlines() if "Error" in line]
    finish(
        (process.returncode == 0 and is_delivered) or "FencelineError" in errors,
        f"expected exit code 0 and CANCEL ALL in the log, or a FencelineError; got exit code "
        f"{process.returncode}, delivered = {is_delivered}, {error_lines[-1:]}",
    )
