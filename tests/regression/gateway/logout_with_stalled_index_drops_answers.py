"""GW8, GW12: before it closes, the gateway must answer the orders that precede a logout.

The gateway has lost its links to the memory nodes, so its index stalls, while the cluster commits.
The member requests a replay, and sends one order and a Logout Request. With --control it sends the
logout after the order's answer. With --shutdown the gateway gets SIGTERM instead.
"""
import sys

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from link_proxy import create_proxied_directory
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 5000

with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, client=1)[0] != 0:
        fail_setup("the first orders did not commit")
    ports = [
        int(line.split()[-1])
        for line in (cluster.dir / "cluster.toml").read_text().splitlines()
        if line.startswith("port = ")
    ]
    directory, proxies = create_proxied_directory(cluster, "gateway", ports[5:], cluster.base + 70)
    write_logins(directory, {1: "answers"})
    gateway = Gateway(cluster, directory=directory)
    gateway.wait_until_healthy()
    for proxy in proxies:
        proxy.set_cut(True)
    if not wait_until(lambda: gateway.get_metric("gateway_index_ready") == 0, 10):
        fail_setup("the index did not stall")
    member = gateway.log_in(1, sequence_number=1)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    member.send_orders(["BUY 1 100"])
    if IS_CONTROL:
        member.wait_for_messages(ORDER_COUNT + 1, timeout=30)
    if "--shutdown" in sys.argv:
        wait_until(lambda: cluster.status()["last_slot"] > ORDER_COUNT, 10)
        gateway.process.terminate()
        wait_until(lambda: member.is_closed, 30)
    else:
        member.log_out(timeout=30)
    if cluster.status()["last_slot"] != ORDER_COUNT + 1:
        fail_setup("the member's order did not commit")
    finish(
        len(member.messages) == ORDER_COUNT + 1,
        f"expected {ORDER_COUNT + 1} answers; got {len(member.messages)}: "
        f"{member.describe_state()}",
    )
