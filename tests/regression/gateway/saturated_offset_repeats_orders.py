"""GW5, GW6: with max_byzantine_replicas = 0, one replica's clock must not revive an old login.

Both gateways and all members share one correct clock. The clock of replica 1 is 40 s behind.
Gateway 0 pauses with a login and one order of each account. Each member logs in on gateway 1 and
resends as documented. With --control it is 30 s behind.
"""
import collections
import signal
import time

from cluster_harness import Cluster, get_program_path
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ROUND_COUNT, ACCOUNTS_PER_ROUND = 6, 20
CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": "-30" if IS_CONTROL else "-40",
}

with Cluster("--max-byzantine-replicas", "0", clients=ROUND_COUNT * ACCOUNTS_PER_ROUND) as cluster:
    cluster.tolerable_replica_failures = 4
    cluster.start("replica", 1, env=CLOCK_ENVIRONMENT)
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(ROUND_COUNT * ACCOUNTS_PER_ROUND), "answers"))
    gateways = [Gateway(cluster, 0), Gateway(cluster, 1)]
    for round_index in range(ROUND_COUNT):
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
