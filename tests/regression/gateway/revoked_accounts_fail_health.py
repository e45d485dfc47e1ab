"""HM5: /health is 200 while the workers run and a quorum of replicas answers.

The operator revokes 8 of 9 accounts, which stay in gateway.toml. With --control none is revoked.
"""
import time

from cluster_harness import Cluster
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in range(1, 10)})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    for client in () if IS_CONTROL else range(8, 0, -1):
        run_admin(cluster, "revoke-client", "--client", client)
    failures, end_time = [], time.monotonic() + 12
    while time.monotonic() < end_time:
        if (health := gateway.get_health())[0] != 200:
            failures.append(health)
        time.sleep(0.2)
    finish(
        not failures,
        f"expected 200; got {set(failures)} for {len(failures) * 0.2:.1f} of 12 s; "
        f"C9 {gateway.log_in(9).describe_state()}",
    )
