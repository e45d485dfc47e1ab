"""RD10, OP11: `accept-loss` calls slots unshared although a deciding quorum of original disks holds
them.

With memory durability, memory-3 and memory-4 are down, and the others stop cleanly and reboot. No
order is lost. With --control all 5 nodes run until the reboot.
"""
import time

from cluster_harness import Cluster, run_checked
from restore_helpers import (
    commit_orders,
    parse_loss_report,
    read_stream,
    remove_runtime_directory,
    start_memory_nodes,
)
from verdict import IS_CONTROL, finish

with Cluster("--durability", "memory") as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        cluster.kill("memory", 3)
        cluster.kill("memory", 4)
    commit_orders(cluster, 10)
    last_slot = commit_orders(cluster, 5000)
    time.sleep(3)
    for node_id in range(5):
        cluster.nodes["memory", node_id].terminate()
    for node_id in range(5):
        cluster.nodes["memory", node_id].wait()
        remove_runtime_directory(cluster, node_id)
    start_memory_nodes(cluster, range(5))
    kept_slot, shared_slot = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))[1:]
    code, _, errors = read_stream(cluster, last_slot + 1)
    print(f"tail --from {last_slot + 1}: exit {code} {errors}")
    finish(
        code == 0,
        f"expected {last_slot} kept and shared slots; got {kept_slot} kept and {shared_slot} "
        "shared",
    )
