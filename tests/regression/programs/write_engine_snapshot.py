"""Writes the example engine's snapshot with one resting order and two undelivered reports.

With FENCELINE_BUILD at release 0.2.0, `run programs/write_engine_snapshot OUTPUT_PATH` wrote
tests/fixtures/engine-snapshot-0.2.0.jsonl.
"""
import sys

from cluster_harness import Cluster, run_checked
from gateway_support import start_engine
from verdict import fail_setup

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="SELL 10 100\nBUY 4 101\n")
    if start_engine(cluster, 9, "--snapshot", sys.argv[1], "--last-slot", 2).wait() != 0:
        fail_setup("the engine did not save a snapshot")
