"""`remove-standby` must not erase a site that has been promoted and acknowledges orders.

`promote` is killed after the Enter step, and the new site trades. The operator runs
`remove-standby`, and then repeats `promote`. With --control only `promote` is repeated.
"""
import time

from cluster_harness import NULL, Cluster
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 100, size=10)
    promotion = cluster.spawn(*west.get_promote_arguments(), stdout=NULL)
    log_path, deadline = west.get_log_path(("memory", 0)), time.monotonic() + 30
    while "entered history" not in log_path.read_text() and time.monotonic() < deadline:
        pass
    promotion.kill()
    promotion.wait()
    if cluster.status()["site"] == "west":
        fail_setup("the command was killed only after it had saved cluster.toml")
    last_slot = commit_orders(cluster, 100, size=10)

    if not IS_CONTROL:
        print(describe_result(cluster.run("admin", "remove-standby", "--site", "west")))
    print(describe_result(cluster.run(*west.get_promote_arguments(), timeout=60)))
    memory_nodes = west.list_servers("memory")
    west.kill_servers(memory_nodes)
    west.start_servers(memory_nodes)
    exit_code = cluster.submit(client=1, timeout=10)[0]
    finish(
        exit_code == 0,
        f"expected the site with slots 101 to {last_slot} to restart and commit; got exit code "
        f"{exit_code} and {log_path.read_text().splitlines()[-1]!r}",
    )
