"""DS1, P5: after any `accept-loss`, a power cut of three memory nodes that costs one disk halts
trading.

Four disks are intact and all nodes run. --control omits the earlier `accept-loss`.
"""

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import cut_power
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 100)
    if not IS_CONTROL:
        for node_id in range(3):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, range(3))
        run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
        cluster.start_all()
    commit_orders(cluster, 100)

    cut_power(cluster, NODES[:3])
    erase_node(cluster, 0)
    start_memory_nodes(cluster, range(3))
    submit_code = cluster.submit(timeout=15)[0]
    states = get_memory_states(cluster)
    if submit_code != 0:
        print("vote-from-disk:", cluster.run("admin", "vote-from-disk"))
        print("submit exit code afterwards:", cluster.submit()[0])
    finish(submit_code == 0, f"expected submit exit code 0; got {submit_code}, states {states}")
