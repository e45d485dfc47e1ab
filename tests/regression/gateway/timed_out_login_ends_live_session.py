"""A login that was rejected must not end the account's live connection later (GW5; row B13).

While three memory nodes have full disks, a member's backup process logs in on a second gateway, and
is rejected after 5 s. Space is freed 10 s later. With `--control`, the backup does not log in.
"""
import subprocess
import time

from cluster_harness import LIGHT, NULL, Cluster, get_data_directory, get_memory_states
from gateway_support import Gateway, read_log_records, write_logins
from storage_faults import MIB, SizedDisks
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning={**LIGHT, "segment_bytes": 16 * MIB}) as cluster, SizedDisks(
    cluster, dict.fromkeys(range(3), 256 * MIB)
):
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateways = [Gateway(cluster, index) for index in range(2)]
    for gateway in gateways:
        gateway.wait_until_healthy()
    member = gateways[0].log_in(1)
    filler_paths = [get_data_directory(cluster, index) / "filler" for index in range(3)]
    for path in filler_paths:
        subprocess.run(["cp", "/dev/zero", path], stderr=NULL)
    cluster.submit(10_000, size=8000, timeout=5)  # Fills the preallocated segments.
    if get_memory_states(cluster)[:3] != ["disk_full"] * 3:
        fail_setup(f"the disks did not fill: {cluster.states()}")
    if not IS_CONTROL and gateways[1].log_in(1).rejection != "S":
        fail_setup("the backup's login was not rejected")
    time.sleep(10)
    if not member.is_accepted or member.is_closed:
        fail_setup(f"before the repair, the member is {member.describe_state()}")
    for path in filler_paths:
        path.unlink()
    time.sleep(5)
    member.send_orders(["BUY 1 100"])
    has_answer = member.wait_for_messages(1)
    events = [
        record["cause"] or record["event"]
        for record in read_log_records(cluster)
        if "event" in record and record["client"] == 1
    ]
    finish(
        has_answer,
        f"expected the live connection to trade, got {member.describe_state()}; events {events}",
    )
