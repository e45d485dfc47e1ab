"""In an outage, a valid account must get Login Rejected `S` (try again), not `A` (not authorized)
(GW11).

The account was added with `admin add-client`. All nodes are killed, and the replicas start before
the memory nodes. `--control` logs in with an account that `init` created.
"""
import time

from cluster_harness import NODES, Cluster
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    run_admin(cluster, "add-client", "--client", 100)
    write_logins(cluster.dir, {1: "answers", 100: "answers"})
    gateway = Gateway(cluster)
    client = 1 if IS_CONTROL else 100
    member = gateway.log_in(client)
    if not member.is_accepted:
        fail_setup(f"the first login is {member.describe_state()}")
    member.log_out()

    for node in NODES:
        cluster.kill(*node)
    for replica in range(5):
        cluster.start("replica", replica)
    time.sleep(1)
    member = gateway.log_in(client)
    cluster.start_all()
    finish(
        member.rejection != "A",
        f"expected Login Rejected S, got {member.describe_state()}; "
        f"after the outage the same login is {gateway.log_in(client).describe_state()}",
    )
