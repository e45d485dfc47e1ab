"""GW5, GW12: a planned restart of the only gateway cancels the orders of its first members.

600 members are 20 s ahead of their rate limits at SIGTERM. Each turn of 48
handovers then takes over 1 s. With --control they have no backlog.
"""
import resource
import time
from collections import Counter

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

CLIENTS = range(1, 601)
ORDERS_PER_SECOND = 5

resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
with Cluster(clients=len(CLIENTS) + 1) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in CLIENTS})
    for client in CLIENTS:
        run_admin(
            cluster, "set-limit", "--client", client, "--orders-per-second", ORDERS_PER_SECOND
        )
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    members = [gateway.log_in(client) for client in CLIENTS]
    if not all(member.is_accepted for member in members):
        fail_setup("a login was rejected")
    for member in members:
        member.send_orders(["order"] * (1 if IS_CONTROL else 20 * ORDERS_PER_SECOND))
    time.sleep(1)
    start_time = time.monotonic()
    gateway.stop_process()
    exit_seconds = time.monotonic() - start_time
    gateway.start_process()
    members = [gateway.log_in(client, login_timeout=0) for client in CLIENTS]
    if not wait_until(lambda: all(member.is_accepted for member in members), 20):
        fail_setup("a second login was rejected")
    causes = Counter(values[0] for values in read_close_causes(cluster).values())
    finish(
        causes == {"handed_over": len(CLIENTS)},
        f"expected {len(CLIENTS)} handed_over and an exit within about 5 s; got {dict(causes)}"
        f" and {exit_seconds:.1f} s",
    )
