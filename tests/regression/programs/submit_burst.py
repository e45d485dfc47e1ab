"""Submits a burst of orders as a leased client, and keeps polling.

Usage: submit_burst.py CLUSTER_DIRECTORY CLIENT_ID ORDER_COUNT UNIX_START_TIME
"""
import sys
import time

from fenceline import Client

with Client(sys.argv[1], client_id=int(sys.argv[2]), has_lease=True) as client:
    while time.time() < float(sys.argv[4]):
        client.poll(0.05)
    for _ in range(int(sys.argv[3])):
        client.submit(b"x" * 200)
    while True:
        client.poll(0.05)
