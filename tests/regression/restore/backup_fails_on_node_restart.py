"""OP9, OP8: `backup` under load fails if memory-4 is restarted while it runs, although 4 nodes stay
healthy.

With --control, memory-3 is restarted instead.
"""
import signal
import time

from archive_helpers import start_paused_backup
from cluster_harness import SMALL, Cluster, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

node_id = 3 if IS_CONTROL else 4
with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 15000, size=8000)
    load = cluster.bench(40, rate=2000, clients=8, size=2000)
    results = []
    for attempt in range(3):
        backup = start_paused_backup(cluster, f"backup{attempt}", min_bytes=8 << 20)
        cluster.nodes["memory", node_id].terminate()
        backup.send_signal(signal.SIGCONT)
        cluster.nodes["memory", node_id].wait()
        time.sleep(0.3)
        cluster.start("memory", node_id)
        output, errors = backup.communicate(timeout=40)
        print(f"backup: exit {backup.returncode}: {output.strip()} {errors.strip()}")
        results.append(backup.returncode)
        if not wait_until(cluster.is_healthy, 20):
            fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    finish(
        results == [0, 0, 0],
        f"expected exit codes [0, 0, 0] from backups during a restart of memory-{node_id}; got "
        f"{results}",
    )
