"""LM6: copies of the example engine that report the same last slot must print the same book digest.

One copy stops at --last-slot 2; the other is stopped by SIGTERM, also at slot 2.
With --control, the member's session stays open, so no session event follows slot 2.
"""
import json
import time

from cluster_harness import BIN, PIPE, Cluster
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0) as client:
        client.commit_all([b"SELL 10 100", b"BUY 4 101"])
        if not IS_CONTROL and not client.close_session():
            fail_setup("close_session timed out")
    command = [BIN / "matching-engine", "--cluster", cluster.dir]
    bounded_engine = cluster.popen([*command, "--last-slot", 2], stdout=PIPE)
    following_engine = cluster.popen(command, stdout=PIPE)
    time.sleep(3)
    following_engine.terminate()
    summaries = [
        json.loads(engine.communicate(timeout=20)[0].splitlines()[-1])
        for engine in (bounded_engine, following_engine)
    ]
    if any(summary["last_slot"] != 2 for summary in summaries):
        fail_setup(f"an engine did not reach slot 2: {summaries}")
    finish(
        summaries[0]["digest"] == summaries[1]["digest"],
        "expected one digest for last_slot 2; got "
        + " and ".join(
            f"{summary['digest'][:12]} with {summary['resting_count']} resting orders"
            for summary in summaries
        ),
    )
