"""GW3, GW8: an `answers` member must get its fills on the feed port, or lose a connection.

The gateway is cut off from the memory nodes, and reaches the replicas. --control omits the cut.
"""
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_log_records, start_engine, write_logins
from namespace_cluster import run_shell
from verdict import IS_CONTROL, fail_setup, finish

GATEWAY_GROUP_ID = 4321
FAULT_SECONDS = 40

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"}, feeds=[1], engines=[9])
    start_engine(cluster, 9)
    gateway = Gateway(cluster)
    gateway.stop_process()
    gateway.start_process(["setpriv", f"--regid={GATEWAY_GROUP_ID}", "--clear-groups"])
    gateway.wait_until_healthy()
    member, feed = gateway.log_in(1), gateway.log_in_to_feed(1)
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    if not feed.wait_for_messages(2):
        fail_setup("the first fills did not arrive")
    ports = ", ".join(str(cluster.base + 20 + node_id) for node_id in range(5))
    if not IS_CONTROL:
        run_shell(
            "nft -f -",
            "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
            f"meta skgid {GATEWAY_GROUP_ID} meta l4proto {{ tcp, udp }} th dport {{ {ports} }} "
            "ct mark set 1\n}\n"
            "chain input {\ntype filter hook input priority 0;\nct mark 1 drop\n}\n}\n",
        )
    for _ in range(FAULT_SECONDS):
        member.send_orders(["SELL 1 100", "BUY 1 100"])
        time.sleep(1)
    fill_count = sum("message" in record for record in read_log_records(cluster))
    finish(
        member.is_closed or feed.is_closed or len(feed.messages) == fill_count,
        f"expected {fill_count} fills or a close; got {len(feed.messages)} fills and "
        f"{len(member.messages)} answers; feed {feed.describe_state()}; order port "
        f"{member.describe_state()}; /health {gateway.get_health()}",
    )
