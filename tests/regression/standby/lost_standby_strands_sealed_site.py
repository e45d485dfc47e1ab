"""A planned promotion must be repeatable after the standby has lost its disks in the Stop step.

The cluster has a retention rule. Directly after the old memory nodes are sealed, the command and
the standby's hosts fail, and the hosts return with empty disks. All five old memory nodes are
intact. With --control the cluster has no retention rule.
"""
import shutil
import time

from cluster_harness import NULL, SMALL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "8MB", "--force")
    west = StandbySite(cluster, "west", *SMALL_SITE)
    west.start_all()
    last_slot = commit_orders(cluster, 2000, size=8000)
    wait_for_mirrored_slot(cluster, 0, last_slot)
    if not IS_CONTROL and not wait_until(lambda: cluster.status()["first_slot"] > 1, 30):
        fail_setup("retention has removed nothing")

    promotion = cluster.spawn(*west.get_promote_arguments(), stdout=NULL)
    deadline = time.monotonic() + 30
    while "never votes again" not in cluster.log("memory", 2) and time.monotonic() < deadline:
        pass
    promotion.kill()
    west.kill_servers(west.servers)
    if any(cluster.dir.glob("operator-log/generation-*")):
        fail_setup("the command was killed only after the Finish step")
    shutil.rmtree(west.directory / "data")
    west.start_servers(west.servers)
    west.wait_for_mirrors("disconnected")

    for arguments in (
        west.get_promote_arguments(),
        west.get_promote_arguments("--old-site-is-stopped", "--skip-unreadable-data"),
        ("admin", "vote-without-standby"),
        ("admin", "accept-loss"),
    ):
        result = cluster.run(*arguments, timeout=60)
        print(*arguments, describe_result(result))
        if result[0] == 0:
            break
    exit_code = cluster.submit(client=1, timeout=10)[0]
    slot = cluster.status()["last_slot"]
    finish(
        exit_code == 0 and slot == last_slot + 1,
        f"expected one site to commit slot {last_slot + 1}; got exit code {exit_code}, last_slot "
        f"{slot} and the states {cluster.states()!r}",
    )
