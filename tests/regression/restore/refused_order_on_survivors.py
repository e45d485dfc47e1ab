"""CL3: if every disk that recorded an order's refusal is lost, `accept-loss` must not deliver the
order unasked. It lists the order and stops, and `--drop-unproven` saves it to a file.

With --control, memory-0 and memory-1 learn of the refusal before the other disks are lost.
"""
import json

from cluster_harness import Cluster, get_memory_states, run_checked, wait_until
from refused_order import PAYLOAD, check_refused_order, run_accept_loss
from restore_helpers import erase_node, require_refusal, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, fail_test


def erase_majority(cluster: Cluster) -> None:
    if IS_CONTROL:
        start_memory_nodes(cluster, (0, 1))
        if not wait_until(
            lambda: cluster.metrics("memory", 0).get("trim_slot") == 2 and cluster.is_healthy(), 20
        ):
            fail_setup(f"memory-0 did not catch up: {cluster.states()}")
    for replica_id in range(5):
        cluster.kill("replica", replica_id)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, range(2 if IS_CONTROL else 0, 5))
    for replica_id in range(5):
        cluster.start("replica", replica_id)


def require_unsealed_nodes(cluster: Cluster) -> None:
    if "sealed" in (states := get_memory_states(cluster)):
        fail_test(f"expected a refused accept-loss to seal no node; got {states}")


def drop_unproven_order(cluster: Cluster) -> str:
    result = cluster.run("admin", "accept-loss")
    require_refusal(result, "--drop-unproven")
    if PAYLOAD not in result[1]:
        fail_test(f"expected accept-loss to list the order; got {result[1]!r}")
    require_unsealed_nodes(cluster)

    output_directory = cluster.dir / "dropped-orders"
    output_directory.write_text("a file in place of the directory")
    require_refusal(cluster.run("admin", "accept-loss", "--drop-unproven"), "dropped-orders")
    require_unsealed_nodes(cluster)
    output_directory.unlink()

    report = run_checked(cluster, "admin", "accept-loss", "--drop-unproven")
    (path,) = output_directory.iterdir()
    orders = [json.loads(line) for line in path.read_text().splitlines()]
    summaries = [(order["slot"], order["client"], order["payload"]) for order in orders]
    if summaries != [(2, 1, PAYLOAD)]:
        fail_test(f"expected the order of slot 2 in {path}; got {orders}")
    for output in (report, run_accept_loss(cluster)):
        if path.name not in output:
            fail_test(f"expected the report to name {path.name}; got {output!r}")
    return report


check_refused_order(
    lambda _: None, erase_majority, run_accept_loss if IS_CONTROL else drop_unproven_order
)
