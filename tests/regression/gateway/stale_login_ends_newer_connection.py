"""W10: a login that its member has given up must not end that member's newer connection.

The login waits in a paused gateway. Its close is dropped by the network, and the member trades
through a second gateway. With --control the close arrives.
"""
import signal
import subprocess
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, write_logins
from raw_login import send_login
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()


def drop_packets_of_port(port: int) -> None:
    rules = (
        "table inet stale { chain input { type filter hook input priority 0; "
        f"tcp sport {port} drop; tcp dport {port} drop; }}; }}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    paused_gateway, gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    paused_gateway.wait_until_healthy(60)
    paused_gateway.process.send_signal(signal.SIGSTOP)
    stale_connection = send_login(paused_gateway.order_port, 1)
    time.sleep(0.5)
    if not IS_CONTROL:
        drop_packets_of_port(stale_connection.getsockname()[1])
    stale_connection.close()

    member = gateway.log_in(1)
    member.send_orders(["BUY 1 100"])
    if not member.wait_for_messages(1, 30):
        fail_setup(f"the newer login is {member.describe_state()}")
    paused_gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: member.is_closed, 8)
    causes = read_close_causes(cluster).get(1, [])
    finish(
        not member.is_closed and not causes,
        f"expected an open connection and no close; got {member.describe_state()} and {causes}",
    )
