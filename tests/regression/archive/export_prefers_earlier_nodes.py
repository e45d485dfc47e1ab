"""`export` prints all that the memory nodes hold, also if a mirror's archive starts later."""
from archive_helpers import export_rows, parse_rows, require_same_orders
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 6 << 20, "--force")
    last_slot = commit_orders(cluster, 10000)
    if not wait_until(lambda: cluster.metrics("memory", 0)["retention_slot"] > 0, 20):
        fail_setup("retention has removed nothing")
    archive = cluster.root / "archive"
    run_checked(cluster, "backup", "--output", archive, "--from", last_slot)
    options = ("--id", 0, "--host", "127.0.0.1", "--archive", archive)
    run_checked(cluster, "admin", "add-mirror", *options)
    rows = parse_rows(run_checked(cluster, "inspect", "--json"))
    require_same_orders("export", export_rows(cluster), rows)
    finish(len(rows) > 3000, f"expected over 3000 retained orders; got {len(rows)}")
