"""AR3: `verify --archive` must pass an intact backup, also after a later promotion.

With --control the standby is added and not promoted.
"""
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    backup = cluster.root / "backup"
    cluster.start_all()
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 1000, size=4000)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "verify", "--archive", backup)
    if not IS_CONTROL:
        west.promote()
    exit_code, output, errors = cluster.run("verify", "--archive", backup)
    print(output, errors)
    finish(exit_code == 0, f"expected exit code 0 from verify; got {exit_code}")
