"""CL8: a resuming client whose session has not opened must not supersede a later client.

slow_round_client.cpp has a callback that takes 400 ms per poll. A successor connects 200 ms after
it on the same host, and commits an order. With --control the 400 ms pass between the polls.
"""
import time

from cluster_harness import PIPE, Cluster, get_program_path, read_line
from fenceline import Client
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    program_path = get_program_path("slow_round_client")
    cluster.start_all()
    sleep_mode = "loop" if IS_CONTROL else "callback"
    old_process = cluster.popen([program_path, cluster.dir, sleep_mode], stdout=PIPE)
    read_line(old_process)
    time.sleep(0.2)
    with Client(cluster.dir, 0, should_resume=True) as successor:
        successor.commit(b"successor")
        old_process.wait(30)
    records = [
        record.get("payload") or record["cause"] or "opened" for record in read_log_records(cluster)
    ]
    expected_records = ["opened", "successor"]
    if records[:2] != expected_records:
        fail_setup(f"the successor did not open the first session: {records}")
    finish(records == expected_records, f"expected {expected_records}; got {records}")
