"""CM1, OP14: `admin vote-from-disk` exits 0 although the only waiting node refused it and trading
stays stopped.

Memory nodes 3 and 4 are down, and node 2 returns with an empty disk. --control keeps node 2's disk,
so the vote works.
"""
import shutil

from cluster_harness import Cluster, get_data_directory, get_memory_states, wait_until
from storage_faults import cut_power
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    cut_power(cluster, [("memory", node_id) for node_id in (2, 3, 4)])
    if not IS_CONTROL:
        shutil.rmtree(get_data_directory(cluster, 2))
    cluster.start("memory", 2)
    if not wait_until(lambda: get_memory_states(cluster)[2] == "waiting", 10):
        fail_setup(f"node 2 does not wait: {cluster.states()}")
    code, _, errors = cluster.run("admin", "vote-from-disk")
    print(errors)
    is_trading = cluster.submit(timeout=6)[0] == 0
    finish(
        (code == 0) == is_trading,
        f"expected: exit code 0 only if the waiting node votes; got: exit code {code}, node 2 "
        f"{get_memory_states(cluster)[2]}, trading {'resumed' if is_trading else 'stopped'}",
    )
