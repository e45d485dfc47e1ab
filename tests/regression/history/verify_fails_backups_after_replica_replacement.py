"""AR3: `verify --archive` must pass an intact backup, also after a later `replace-replica`.

With --control the replicas are restarted with their keys.
"""
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    backup = cluster.root / "backup"
    cluster.start_all()
    commit_orders(cluster, 1000, size=4000)
    run_checked(cluster, "backup", "--output", backup)
    run_checked(cluster, "verify", "--archive", backup)
    exit_codes = []
    # Any three replicas include a signer of the backup's last checkpoint.
    for replica_id in range(3):
        if not IS_CONTROL:
            run_checked(cluster, "admin", "replace-replica", "--id", replica_id)
        cluster.kill("replica", replica_id)
        cluster.start_all()
        exit_code, output, errors = cluster.run("verify", "--archive", backup)
        exit_codes.append(exit_code)
    print(output, errors)
    finish(
        exit_codes == [0, 0, 0],
        f"expected exit code 0 from verify after each replacement; got {exit_codes}",
    )
