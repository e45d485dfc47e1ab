"""R2: a planned promotion must not stop the healthy site once it cannot complete.

Two of the standby's three mirrors crash during the Copy step. Afterwards one of the two sites must
commit an order. With --control no mirror crashes.
"""
import time

from cluster_harness import PIPE, SMALL, Cluster
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning={**SMALL, "checkpoint_interval_bytes": 32 << 20}) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE)
    west.start_all()
    # The batches after the newest checkpoint make the Copy step last.
    last_slot = commit_orders(cluster, 3500, size=8000)
    for mirror_id in range(3):
        wait_for_mirrored_slot(cluster, mirror_id, last_slot)

    promotion = cluster.spawn(*west.get_promote_arguments(), stdout=PIPE, stderr=PIPE)
    log_path, deadline = west.get_log_path(("memory", 0)), time.monotonic() + 30
    while "seal for generation" not in log_path.read_text():
        if time.monotonic() > deadline:
            fail_setup("promote did not reach the Copy step")
    if not IS_CONTROL:
        west.kill_servers([("mirror", 1), ("mirror", 2)])
        if "never votes again" in cluster.log("memory", 0):
            fail_setup("the mirrors crashed only after the Stop step had begun")
    output, errors = promotion.communicate(timeout=90)
    print(describe_result((promotion.returncode, output, errors)))

    exit_code, _, errors = cluster.submit(client=1, timeout=10)
    finish(
        exit_code == 0,
        f"expected one site to commit an order within 10 s; got exit code {exit_code} and the "
        f"states {cluster.states()!r}",
    )
