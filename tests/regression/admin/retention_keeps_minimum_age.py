"""A flood pushes no history that is younger than --min-age out of retention."""
from cluster_harness import SMALL, Cluster, wait_until
from gateway_support import fill_log, run_admin
from restore_helpers import require_refusal
from verdict import fail_setup, fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    rule = ("set-retention", "--max-bytes", 8 << 20, "--force")
    require_refusal(cluster.run("admin", *rule, "--min-age", "2d", "--max-age", "1d"), "exceeds")
    output = run_admin(cluster, *rule, "--min-age", "30d")
    fill_log(cluster, removed_slot=0)
    if not wait_until(lambda: cluster.metrics("memory", 0).get("trim_slot", 0) > 4000, 60):
        fail_setup("the flood caused no checkpoints")

    def has_whole_history() -> bool:
        status = cluster.status()
        return (status["retention"]["min_age_seconds"], status["first_slot"]) == (30 * 86400, 1)

    if "at least 30d" not in output or not wait_until(has_whole_history, 30):
        fail_test(f"expected the rule and slot 1; got {cluster.status()} after {output!r}")
    run_admin(cluster, *rule)
    finish(
        wait_until(lambda: (cluster.status().get("first_slot") or 0) > 1, 60),
        "expected the size limit to remove history once the minimum age is lifted",
    )
