"""DS3, P1, CO2: a memory node that returns to its former host after `replace-memory-node` votes at
once with the old store.

Each host has its own directory and runtime directory. --control removes the old store first; the
node then waits.
"""
import json
import shutil

from cluster_harness import NODES, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders, read_stream
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish

MEMORY_HOSTS = [f"127.0.61.{10 + node_id}" for node_id in range(5)]
SPARE_HOST = "127.0.61.30"


def deploy_bundle(cluster: Cluster, host: str) -> None:
    shutil.copytree(cluster.dir / "bundles" / host, cluster.root / host, dirs_exist_ok=True)


def start_memory_node(cluster: Cluster, node_id: int, host: str) -> None:
    """Starts the node with the current cluster.toml and the runtime directory of `host`."""
    text = (cluster.dir / "cluster.toml").read_text()
    (cluster.root / host / "cluster.toml").write_text(
        text.replace(cluster.shm, f"{cluster.shm}/{host}")
    )
    cluster.start("memory", node_id, dir=cluster.root / host)


def replace_first_node(cluster: Cluster, host: str) -> None:
    run_checked(cluster, "admin", "replace-memory-node", "--id", 0, "--host", host)
    stop_node(cluster, "memory", 0)
    deploy_bundle(cluster, host)


with Cluster("--memory-hosts", ",".join(MEMORY_HOSTS)) as cluster:
    for node_id, host in enumerate(MEMORY_HOSTS):
        deploy_bundle(cluster, host)
        start_memory_node(cluster, node_id, host)
    cluster.start_all()
    commit_orders(cluster, 100, size=20, prefix="first")
    replace_first_node(cluster, SPARE_HOST)
    start_memory_node(cluster, 0, SPARE_HOST)
    if not wait_until(cluster.is_healthy, 20):
        fail_setup(f"the spare host did not rejoin: {cluster.states()}")

    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    commit_orders(cluster, 1, size=20, prefix="abort")
    last_slot = commit_orders(cluster, 1000, size=20, prefix="second")
    acknowledged = {order["slot"]: order["payload"] for order in read_stream(cluster)[1]}
    if len(acknowledged) != last_slot:
        fail_setup(f"tail printed {len(acknowledged)} of {last_slot} slots")
    # With two peers down, `replace-memory-node` is refused, so the node returns with its new key.
    if cluster.run("admin", "replace-memory-node", "--id", 0, "--host", MEMORY_HOSTS[0])[0] != 1:
        fail_setup("replace-memory-node was not refused")
    stop_node(cluster, "memory", 0)
    shutil.copy(cluster.dir / "keys/memory-0.key", cluster.root / MEMORY_HOSTS[0] / "keys")
    config_path = cluster.dir / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(SPARE_HOST, MEMORY_HOSTS[0]))
    if IS_CONTROL:
        shutil.rmtree(cluster.root / MEMORY_HOSTS[0] / "data")

    for node in [("memory", 1), ("memory", 2), *NODES[5:]]:
        cluster.kill(*node)
    start_memory_node(cluster, 0, MEMORY_HOSTS[0])
    if not wait_until(lambda: get_memory_states(cluster)[:1] not in ([], ["down"]), 10):
        fail_setup("memory-0 did not start on its former host")
    print("memory-0 on its former host, with no peer running:", get_memory_states(cluster)[0])
    for node_id in (3, 4):
        start_memory_node(cluster, node_id, MEMORY_HOSTS[node_id])
    for node in NODES[5:]:
        cluster.start(*node)
    code, output, _ = cluster.run("submit", "--client", 1, "--timeout", 6, input="third\n")
    new_slot = json.loads(output)["slot"] if code == 0 else None
    print("slot of a new order on memory nodes 0, 3 and 4:", new_slot)

    for node_id in (1, 2):
        start_memory_node(cluster, node_id, MEMORY_HOSTS[node_id])
    wait_until(cluster.is_healthy, 20)
    code, orders, errors = read_stream(cluster)
    stream = {order["slot"]: order["payload"] for order in orders}
    lost_count = sum(stream.get(slot) != payload for slot, payload in acknowledged.items())
    print(
        "states:", cluster.states(), "| tail:", code, errors, "| verify:", cluster.run("verify")[0]
    )
    finish(
        lost_count == 0 and (new_slot is None or new_slot > last_slot),
        f"expected: all {last_slot} acknowledged orders keep their slots; got: {lost_count} lost, "
        f"slot of the new order: {new_slot}",
    )
