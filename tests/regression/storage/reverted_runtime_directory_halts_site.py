"""DS1, DS3: after `runtime_directory` is changed and changed back, all intact disks count as old.

Each change stops the site cleanly and starts it, without a reboot. --control uses a third directory
for the second change.
"""

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, wait_until
from operator_support import stop_nodes
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish


def restart_site(cluster: Cluster, config_text: str) -> bool:
    """Returns whether the cluster becomes healthy with `config_text` as its cluster.toml."""
    commit_orders(cluster, 10)
    stop_nodes(cluster)
    (cluster.dir / "cluster.toml").write_text(config_text)
    for node in NODES:
        cluster.start(*node)
    return wait_until(cluster.is_healthy, 15) is not None


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    text = (cluster.dir / "cluster.toml").read_text()
    if not restart_site(cluster, text.replace(cluster.shm, cluster.shm + "/second")):
        fail_setup(f"the first change failed: {cluster.states()}")
    last_directory = cluster.shm + "/third" if IS_CONTROL else cluster.shm
    if not restart_site(cluster, text.replace(cluster.shm, last_directory)):
        print("vote-from-disk:", cluster.run("admin", "vote-from-disk"))
    submit_code = cluster.submit(timeout=5)[0]
    finish(
        submit_code == 0,
        f"expected submit exit code 0; got {submit_code}, {get_memory_states(cluster)}",
    )
