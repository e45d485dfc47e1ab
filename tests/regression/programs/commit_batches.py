"""Commits about 100,000 orders a second as client 0. Usage: commit_batches.py CLUSTER_DIRECTORY"""
import sys
import time

from fenceline import Client

with Client(sys.argv[1], 0) as client:
    while True:
        start_time = time.monotonic()
        client.commit_all([b"BUY 100 23647"] * 2000)
        time.sleep(max(0, start_time + 0.02 - time.monotonic()))
