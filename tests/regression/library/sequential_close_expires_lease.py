"""LM2: closing leased sessions one after another must not expire the other sessions of the poller.

One poller has CLIENT_COUNT leased clients. For 16 s, each on_closed calls close_session on the next
client, oldest first. The newest client is never closed. No node fails. With --control, the clients
close newest first, and the oldest is never closed.
"""
import os
import subprocess

from cluster_harness import Cluster, get_program_path
from verdict import IS_CONTROL, fail_setup, finish

# The closes must last 11 s: this count times the commit latency, which is about 2 ms on loopback.
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 14000))

with Cluster(clients=CLIENT_COUNT) as cluster:
    program = get_program_path("close_sessions")
    cluster.start_all()
    process = cluster.popen(
        [program, cluster.dir, CLIENT_COUNT, int(not IS_CONTROL)], stdout=subprocess.PIPE
    )
    try:
        output = process.communicate(timeout=150)[0]
    except subprocess.TimeoutExpired:
        fail_setup("the client did not end within 150 s")
    if process.returncode != 0:
        fail_setup(f"the client exited with {process.returncode}")
    closed_count, expired_count, closing_seconds = map(float, output.split())
    if expired_count == 0 and closing_seconds < 12 and not IS_CONTROL:
        fail_setup(f"the closes took only {closing_seconds} s; raise CLIENT_COUNT")
    finish(
        expired_count == 0,
        f"expected no expired lease; got {expired_count:.0f} live sessions expired, after "
        f"{closed_count:.0f} closes in {closing_seconds} s",
    )
