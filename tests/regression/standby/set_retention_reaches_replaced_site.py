"""ST6, SB6: `set-retention` must reach the site that trades, or fail.

`promote` runs from the copy of the operator's directory at the standby, as standby.md advises. In
the original directory, whose clients have followed the promotion, the operator then lifts the
retention rule. With --control the new cluster.toml is first copied to that directory.
"""
import shutil
import time

from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "8MB", "--force")
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    standby_copy = cluster.root / "standby-copy"
    shutil.copytree(cluster.dir, standby_copy, ignore=shutil.ignore_patterns("data", "sites"))
    run_checked(cluster, *west.get_promote_arguments(), dir=standby_copy)
    commit_orders(cluster, 10, size=20)
    if IS_CONTROL:
        shutil.copy(standby_copy / "cluster.toml", cluster.dir)

    exit_code, output, errors = cluster.run("admin", "set-retention")
    print(exit_code, output, errors)
    commit_orders(cluster, 3000, size=8000)
    time.sleep(2)
    exit_code_of_read, _, errors = cluster.run("tail", "--to", 1, dir=standby_copy)
    finish(
        exit_code != 0 or exit_code_of_read == 0,
        f"expected a refusal, or slot 1 to stay; got exit code {exit_code}, and {errors!r}",
    )
