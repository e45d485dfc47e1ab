"""`release-archive-hold` after `remove-mirror` exits 0, but the nodes keep the hold.

The archiving mirror is added before the nodes' first start, and never runs. --control adds it
after that start.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    if IS_CONTROL:
        cluster.start_all()
    options = ("--id", 0, "--host", "127.0.0.1", "--archive", cluster.root / "archive")
    run_checked(cluster, "admin", "add-mirror", *options)
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    commit_orders(cluster, 8000)
    print(run_checked(cluster, "admin", "remove-mirror", "--id", 0))
    code, output, errors = cluster.run("admin", "release-archive-hold", "--id", 0)
    print(output + errors)
    commit_orders(cluster, 3000)
    wait_until(lambda: cluster.metrics("memory", 0)["retention_slot"] > 0, 10)
    metrics = cluster.metrics("memory", 0)
    finish(
        code == 1 or metrics["retention_slot"] > 0,
        f"expected retention to remove history, or a refusal; got exit code {code}, a removal"
        f" through slot {metrics['retention_slot']:.0f} and"
        f" {metrics.get('unarchived_bytes', 0):.0f} held bytes",
    )
