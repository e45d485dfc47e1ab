"""PY1: the end of a Python program waits 10 s at most.

Only one thread of each program uses its client. It is a daemon thread, and the main thread returns
after 2 s. In the first program it submits orders in a loop; there is no fault. In the second it
submits an order and flushes while the replicas are down. With --control the first submits one
order, and the second has running replicas.
"""
import subprocess
import sys
import time

from cluster_harness import PIPE, Cluster, Process, read_line, write_line
from verdict import IS_CONTROL, fail_setup, finish

MAX_EXIT_SECONDS = 30
PROGRAM = """
import sys, threading, time
from fenceline import Client

def run_client(mode):
    client = Client(sys.argv[1], 1)
    client.wait_until_ready()
    print("ready")
    started.wait()
    client.submit(b"BUY 100 23647")
    while mode == "loop":
        client.submit(b"BUY 100 23647")
        time.sleep(0.0005)
    client.flush()

started = threading.Event()
threading.Thread(target=run_client, args=(sys.argv[2],), daemon=True).start()
input()
started.set()
time.sleep(2)
print("returning")
"""


def start_program(cluster: Cluster, mode: str) -> Process:
    command = [sys.executable, "-c", PROGRAM, cluster.dir, mode]
    process = cluster.popen(command, stdin=PIPE, stdout=PIPE)
    if read_line(process) != "ready":
        fail_setup(f"the program with the mode {mode} did not open its session")
    return process


def measure_exit(process: Process) -> float:
    """Returns the seconds from the return of the main thread to the exit, or MAX_EXIT_SECONDS."""
    write_line(process, "start")
    read_line(process)
    start_time = time.monotonic()
    try:
        process.wait(MAX_EXIT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
    return round(time.monotonic() - start_time, 1)


with Cluster() as cluster:
    cluster.start_all()
    durations = {"loop": measure_exit(start_program(cluster, "flush" if IS_CONTROL else "loop"))}
    process = start_program(cluster, "flush")
    for replica_id in range(0 if IS_CONTROL else 5):
        cluster.kill("replica", replica_id)
    durations["flush"] = measure_exit(process)
    finish(
        max(durations.values()) < 12,
        f"expected each exit within 10 s; got {durations} s, where {MAX_EXIT_SECONDS} s means"
        " killed",
    )
