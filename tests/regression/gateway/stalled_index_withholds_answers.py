"""A `combined` member must get its answers and fills, or lose its session (GW8, GW3, CO1).

The gateway is cut off from the memory nodes, and still reaches the replicas. With `--control`, it
is cut off from every node, so its lease expires.
"""
import subprocess
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_log_records, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, finish

GATEWAY_GROUP_ID = 4321
FAULT_SECONDS = 40

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    start_engine(cluster, 9)
    gateway = Gateway(cluster)
    gateway.stop_process()
    gateway.start_process(["setpriv", f"--regid={GATEWAY_GROUP_ID}", "--clear-groups"])
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    if not member.wait_for_messages(4):
        fail_setup("the first fills did not arrive")
    ports = ", ".join(str(cluster.base + 20 + node_id) for node_id in range(5))
    if IS_CONTROL:
        ports = f"{cluster.base}-{cluster.base + 29}"
    rules = (
        "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
        f"meta skgid {GATEWAY_GROUP_ID} meta l4proto {{ tcp, udp }} th dport {{ {ports} }} "
        "ct mark set 1\n}\n"
        "chain input {\ntype filter hook input priority 0;\nct mark 1 drop\n}\n}\n"
    )
    if subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode != 0:
        fail_setup("nft did not load the rules")
    for _ in range(FAULT_SECONDS):
        member.send_orders(["SELL 1 100", "BUY 1 100"])
        time.sleep(1)
    records = read_log_records(cluster, "--from", 5)
    order_count = sum("slot" in record and record["client"] == 1 for record in records)
    fill_count = sum("message" in record for record in records)
    is_closed = any(record.get("event") == "closed" and record["client"] == 1 for record in records)
    message_count = len(member.messages) - 4
    finish(
        is_closed or message_count == order_count + fill_count,
        f"expected all messages or a closed session after {FAULT_SECONDS} s, got {message_count} "
        f"messages for {order_count} committed orders and {fill_count} fills, and "
        f"{'a closed' if is_closed else 'an open'} session; /health {gateway.get_health()}",
    )
