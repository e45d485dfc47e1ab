"""GW5, GW6: a login that a link cut has delayed must not replace a later login elsewhere.

The member's link to the first gateway fails directly after its connect() returns, so the last
packet of the handshake is lost. With --control the link fails one packet later.
"""
import subprocess
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER = "BUY 1 100"


def run_nft(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    condition = "tcp flags & psh == psh" if IS_CONTROL else "tcp flags & syn == 0"
    run_nft(
        "table inet cut { chain input { type filter hook input priority 0; "
        f"tcp dport {gateway.order_port} {condition} drop; }}; }}"
    )
    old_member = gateway.log_in(1, login_timeout=0)
    old_member.send_orders([ORDER])
    time.sleep(2)  # The member's login timeout.
    new_member = other_gateway.log_in(1)
    if new_member.first_number != 1:
        fail_setup(f"the later login is {new_member.describe_state()}")
    new_member.send_orders([ORDER])
    if not new_member.wait_for_messages(1):
        fail_setup("the resent order has no answer")
    run_nft("delete table inet cut")
    wait_until(lambda: old_member.is_closed or old_member.messages, 20)
    time.sleep(1)
    slots = [record["slot"] for record in read_log_records(cluster) if "payload" in record]
    finish(
        slots == [1] and not new_member.is_closed,
        f"expected the order in slots [1] and an open later connection; got slots {slots}, "
        f"later login {new_member.describe_state()}, earlier login {old_member.describe_state()}",
    )
