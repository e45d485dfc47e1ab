"""A healthy standby engine must send the reports if the publisher can no longer read the stream
(LM6).

The publisher is cut off from the memory nodes, in a private network namespace; it still reaches all
replicas. `--control` cuts it off from every node, after which the standby takes over within one
lease.
"""
import subprocess
import time

from cluster_harness import BIN, NULL, Cluster, wait_until
from gateway_support import Gateway, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, finish

PUBLISHER_GROUP_ID = 4321
REPORT_TIMEOUT = 60

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    publisher = cluster.popen(
        [BIN / "matching-engine", "--cluster", cluster.dir, "--client", 9],
        stdout=NULL,
        group=PUBLISHER_GROUP_ID,
    )
    member = gateway.log_in(1)
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    if not member.wait_for_messages(4):
        fail_setup("the first fills did not arrive")
    standby = start_engine(cluster, 9)
    time.sleep(2)

    ports = ", ".join(str(cluster.base + 20 + node_id) for node_id in range(5))
    port_match = "" if IS_CONTROL else f"meta l4proto {{ tcp, udp }} th dport {{ {ports} }}"
    rules = (
        "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
        f"meta skgid {PUBLISHER_GROUP_ID} {port_match} ct mark set 1\n}}\n"
        "chain input {\ntype filter hook input priority 0;\nct mark 1 drop\n}\n}\n"
    )
    if subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode != 0:
        fail_setup("nft did not load the rules")
    time.sleep(3)
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    if not member.wait_for_messages(6):
        fail_setup("the orders after the cut got no answers")
    wait_seconds = wait_until(lambda: len(member.messages) == 8, REPORT_TIMEOUT)
    if standby.poll() is not None or not cluster.is_healthy():
        fail_setup("the standby exited, or the cluster is unhealthy")
    finish(
        wait_seconds is not None,
        f"expected 2 fills from the standby, got {len(member.messages) - 6} in "
        f"{wait_seconds or REPORT_TIMEOUT} s",
    )
