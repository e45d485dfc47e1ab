"""GW5: a login that waited in a paused gateway must not end a newer connection elsewhere.

The member logs in at a paused gateway, sends no order, leaves that socket open, and logs in at a
second gateway after 2 s. The first gateway, which has no keys/subscriber.key, then continues.
With --lag it has the key, but is cut off from the memory nodes. With --control its index works.
"""
import signal
import sys
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from link_proxy import create_proxied_directory
from verdict import IS_CONTROL, fail_setup, finish

IS_LAGGING = "--lag" in sys.argv

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    memory_ports = [cluster.base + 20 + node_id for node_id in range(5)]
    directory, proxies = create_proxied_directory(cluster, "gateway", memory_ports, 13000)
    if not IS_CONTROL and not IS_LAGGING:
        (directory / "keys/subscriber.key").unlink()
    gateway, other_gateway = Gateway(cluster, 0, directory=directory), Gateway(cluster, 1)
    other_gateway.wait_until_healthy(60)
    if not wait_until(lambda: gateway.get_health()[0] == 200, 30):
        fail_setup(f"the first gateway is not healthy: {gateway.get_health()}")
    gateway.process.send_signal(signal.SIGSTOP)
    for proxy in proxies:
        proxy.set_cut(IS_LAGGING and not IS_CONTROL)
    old_member = gateway.log_in(1, login_timeout=2)
    new_member = other_gateway.log_in(1)
    new_member.send_orders(["BUY 1 100"])
    if not new_member.wait_for_messages(1, 30):
        fail_setup(f"the newer login is {new_member.describe_state()}")
    gateway.process.send_signal(signal.SIGCONT)
    old_member.login_event.wait(15)
    time.sleep(2)
    events = [row["cause"] or row["event"] for row in read_log_records(cluster) if "event" in row]
    finish(
        not new_member.is_closed,
        f"expected the newer connection to stay open; got old: {old_member.describe_state()}; "
        f"new: {new_member.describe_state()}; events {events}",
    )
