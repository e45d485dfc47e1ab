"""A standby copy of the example engine must take over when the publisher crashes (LM6).

Retention has removed the publisher's last report, since only orders without a report followed it.
`--control` sets no retention rule.
"""
import time

from cluster_harness import SMALL, Cluster, wait_until
from gateway_support import Gateway, run_admin, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    publisher = start_engine(cluster, 9)
    member = gateway.log_in(1)
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    if not member.wait_for_messages(4):
        fail_setup("the first fills did not arrive")
    standby = start_engine(cluster, 9)
    cluster.submit(10000, size=2000, client=3, timeout=60)
    time.sleep(2)
    if not IS_CONTROL:
        run_admin(cluster, "set-retention", "--max-bytes", "8MB", "--force")
        if not wait_until(lambda: cluster.status()["first_slot"] > 4, 15):
            fail_setup("retention removed nothing")
    if standby.poll() is not None:
        fail_setup("the standby ended before the publisher")

    publisher.kill()
    member.send_orders(["SELL 1 100", "BUY 1 100"])
    wait_until(lambda: len(member.messages) == 8 or standby.poll() is not None, 25)
    finish(
        len(member.messages) == 8,
        f"expected 2 more fills from the standby, got {len(member.messages) - 6}; the standby's "
        f"exit code is {standby.poll()}: "
        f"{(cluster.root / 'engine.log').read_text().splitlines()[-1]}",
    )
