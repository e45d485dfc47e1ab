"""GW11: a gateway that cannot write its index must keep its members, or stay unhealthy.

Every write to the index fails with EIO for 25 s. A `combined` member logs in after each close.
With --control the writes fail with ENOSPC.
"""
import time

from cluster_harness import Cluster
from gateway_support import Gateway, read_close_causes, write_logins
from verdict import IS_CONTROL, fail_setup, finish

SAMPLE_COUNT = 100

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    member.send_orders(["before the fault"])
    if not member.wait_for_messages(1, 30):
        fail_setup(member.describe_state())
    index_path = gateway.get_index_path()
    injection = f"inject=pwrite64:error={'ENOSPC' if IS_CONTROL else 'EIO'}"
    cluster.popen(
        ["strace", "-f", "-qq", "-o", "/dev/null", "-p", gateway.process.pid]
        + ["-e", "trace=pwrite64", "-e", injection, "-P", index_path, "-P", f"{index_path}-wal"]
    )
    healthy_count = 0
    for _ in range(SAMPLE_COUNT):
        healthy_count += gateway.get_health()[0] == 200
        if member.is_closed:
            member = gateway.log_in(1)
        member.send_orders(["during the fault"])
        time.sleep(0.25)
    if " error: " not in gateway.read_log():
        fail_setup("no write of the index failed")
    close_causes = read_close_causes(cluster).get(1, [])
    finish(
        len(close_causes) <= 1,
        f"expected at most one close; got {close_causes}, while /health answered 200 to "
        f"{healthy_count} of {SAMPLE_COUNT} requests",
    )
