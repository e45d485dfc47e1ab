"""A planned promotion must carry the retention rule over, also if it is interrupted and repeated.

`promote` is killed after the Enter step, so the new site trades. The old site is then stopped, and
the command is repeated. With --control the old site keeps running.
"""
import time

from cluster_harness import NODES, NULL, Cluster, run_checked
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "500GB", "--max-age", "30d")
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 100, size=10)

    promotion = cluster.spawn(*west.get_promote_arguments(), stdout=NULL)
    log_path, deadline = west.get_log_path(("memory", 0)), time.monotonic() + 30
    while "entered history" not in log_path.read_text() and time.monotonic() < deadline:
        pass
    promotion.kill()
    promotion.wait()
    if "set-retention" in log_path.read_text():
        fail_setup("the command was killed only after it had copied the rule")
    for node in [] if IS_CONTROL else NODES:
        cluster.kill(*node)
    result = cluster.run(*west.get_promote_arguments(), timeout=90)
    print(describe_result(result))
    has_rule = "500000000000 bytes" in cluster.run("status")[1]
    finish(
        has_rule or "retention" in result[2],
        f"expected the rule at the new site, or a warning; got exit code {result[0]}, "
        f"has_rule={has_rule} and {result[2]!r}",
    )
