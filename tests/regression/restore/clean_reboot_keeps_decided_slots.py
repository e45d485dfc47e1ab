"""RD10, OP11: a clean stop and reboot of a deciding quorum keeps every slot without `accept-loss`.

With memory durability, memory-3 and memory-4 are down, and the others stop cleanly and reboot.
Three intact disks need `vote-from-disk`. With --control all 5 nodes run until the reboot.
"""
import time

from cluster_harness import Cluster, run_checked
from restore_helpers import commit_orders, read_stream, remove_runtime_directory, start_memory_nodes
from verdict import IS_CONTROL, finish

ORDER_COUNTS = (10, 5000)

with Cluster("--durability", "memory") as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        cluster.kill("memory", 3)
        cluster.kill("memory", 4)
    for order_count in ORDER_COUNTS:
        commit_orders(cluster, order_count)
    expected_orders = read_stream(cluster)[1]
    time.sleep(3)
    for node_id in range(5):
        cluster.nodes["memory", node_id].terminate()
    for node_id in range(5):
        cluster.nodes["memory", node_id].wait()
        remove_runtime_directory(cluster, node_id)
    start_memory_nodes(cluster, range(5))
    if not IS_CONTROL:
        run_checked(cluster, "admin", "vote-from-disk")
    next_slot = commit_orders(cluster, 1)
    code, orders, errors = read_stream(cluster, timeout=30)
    slot_count = sum(ORDER_COUNTS)
    is_unchanged = orders[:slot_count] == expected_orders
    finish(
        code == 0 and is_unchanged and len(orders) == next_slot == slot_count + 1,
        f"expected {slot_count} unchanged slots and one new order; got {len(orders)} orders "
        f"(unchanged: {is_unchanged}), the new one at slot {next_slot}; tail: exit {code} {errors}",
    )
