"""CO12: with max_byzantine_replicas = 0, a minority of wrong clocks must not set the log's time.

The clocks of hosts 0 and 1, of 5, are 1 hour ahead. All five memory nodes run, and replica 0
restarts alone. docs/internals/sessions.md limits its clock to the lower median of the memory
nodes' clocks.
With --control only the clock of host 0 is ahead.
"""
import time

from cluster_harness import CrashOnlyCluster, get_program_path
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

# The permitted 2 s, plus the ping's delay on a loaded machine. The wrong clocks lead by 3600 s.
MAX_LEAD_SECONDS = 5
CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": "3600",
}

with CrashOnlyCluster() as cluster:
    for index in range(1 if IS_CONTROL else 2):
        cluster.start("memory", index, env=CLOCK_ENVIRONMENT)
    cluster.start_all()
    for index in range(5):
        cluster.kill("replica", index)
    cluster.start("replica", 0, env=CLOCK_ENVIRONMENT)
    leads: list[float] = []
    while len(leads) < 20 and max(leads, default=0) <= MAX_LEAD_SECONDS:
        time.sleep(1)
        if cluster.submit()[0] != 0:
            fail_setup("replica 0 does not commit")
        acknowledgment_time = time.time()
        record = [record for record in read_log_records(cluster) if "payload" in record][-1]
        leads.append(round(record["timestamp_ns"] / 1e9 - acknowledgment_time, 1))
    finish(
        max(leads) <= MAX_LEAD_SECONDS,
        f"expected timestamps at most {MAX_LEAD_SECONDS} s ahead; got {leads} s",
    )
