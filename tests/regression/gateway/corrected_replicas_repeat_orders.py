"""GW5, GW6: correcting the replicas' clocks must not revive an old login.

Both gateways share one correct clock. The clocks of replicas 0 to 2 are 2 s behind. Gateway 0
pauses with a login and one order of each account. Each member logs in on gateway 1 and resends as
documented. The three clocks then step to the correct time, and gateway 0 resumes.
With --control the clocks stay behind.
"""
import collections
import glob
import signal
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ROUND_COUNT, ACCOUNTS_PER_ROUND = 4, 30

with Cluster(clients=ROUND_COUNT * ACCOUNTS_PER_ROUND) as cluster:
    offset_path = cluster.root / "clock_offset"

    def set_clock_offset(seconds: int) -> None:
        temporary_path = offset_path.with_suffix(".new")
        temporary_path.write_text(f"{seconds:+}\n")
        temporary_path.rename(offset_path)

    set_clock_offset(-2)
    clock_environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    for index in range(3):
        cluster.start("replica", index, env=clock_environment)
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(ROUND_COUNT * ACCOUNTS_PER_ROUND), "answers"))
    gateways = [Gateway(cluster, 0), Gateway(cluster, 1)]
    for round_index in range(ROUND_COUNT):
        set_clock_offset(-2)
        time.sleep(2.5)
        for gateway in gateways:
            gateway.wait_until_healthy()
        client_ids = range(round_index * ACCOUNTS_PER_ROUND, (round_index + 1) * ACCOUNTS_PER_ROUND)
        gateways[0].process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for client_id in client_ids:
            gateways[0].log_in(client_id, login_timeout=0).send_orders([f"BUY {client_id} 100"])
        time.sleep(0.5)
        members = [gateways[1].log_in(client_id) for client_id in client_ids]
        for client_id, member in zip(client_ids, members):
            member.send_orders([f"BUY {client_id} 100"])
            if member.first_number != 1 or not member.wait_for_messages(1):
                fail_setup(member.describe_state())
        set_clock_offset(-2 if IS_CONTROL else 0)
        time.sleep(2.5)
        gateways[0].process.send_signal(signal.SIGCONT)
        time.sleep(2)
        order_counts = collections.Counter(
            record["payload"] for record in read_log_records(cluster) if "slot" in record
        )
        duplicate_count = sum(count > 1 for count in order_counts.values())
        closed_count = sum(member.is_closed for member in members)
        if duplicate_count or closed_count:
            break
    finish(
        duplicate_count == closed_count == 0,
        f"expected each of {len(order_counts)} orders once and no newer connection closed; "
        f"got {duplicate_count} duplicates and {closed_count} closed connections",
    )
