"""OP9, OP8: under load and retention, `backup` fails while memory-4 is down, in the deployment of
docs/guides/operations.md.

With --control, memory-3 is down instead.
"""
import shutil

from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

HOSTS = [f"127.0.0.1{node_id}" for node_id in range(5)]
stopped_id = 3 if IS_CONTROL else 4
tuning = {**SMALL, "checkpoint_interval_bytes": 1 << 18}
with Cluster(
    "--replica-hosts", ",".join(HOSTS), "--memory-hosts", ",".join(HOSTS), tuning=tuning
) as cluster:
    for kind, node_id in NODES:
        cluster.start(kind, node_id, dir=cluster.dir / "bundles" / HOSTS[node_id])
    if not wait_until(cluster.is_healthy, 30):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "60MB", "--force")
    commit_orders(cluster, 9000, size=8000)
    cluster.kill("memory", stopped_id)
    cluster.bench(60, rate=1500, clients=8, size=2000)
    exit_codes = []
    for attempt in range(5):
        code, output, errors = cluster.run("backup", "--output", cluster.root / "backup")
        print(f"backup: exit {code}: {output.strip()} {errors}")
        exit_codes.append(code)
        shutil.rmtree(cluster.root / "backup", ignore_errors=True)
    finish(
        exit_codes == [0] * 5,
        f"expected exit code 0 from 5 backups while memory-{stopped_id} is down; got {exit_codes}",
    )
