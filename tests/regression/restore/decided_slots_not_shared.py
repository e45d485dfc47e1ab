"""RD10, OP11: `accept-loss` calls slots unshared although a deciding quorum of original disks holds
them.

With memory durability, memory-3 and memory-4 are down, and the others lose power while idle. No
order is lost. With --control all 5 nodes run until the power cut.
"""
import time

from cluster_harness import Cluster, run_checked
from restore_helpers import commit_orders, parse_loss_report, read_stream, start_memory_nodes
from storage_faults import cut_power
from verdict import IS_CONTROL, finish

with Cluster("--durability", "memory") as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        cluster.kill("memory", 3)
        cluster.kill("memory", 4)
    commit_orders(cluster, 10)
    last_slot = commit_orders(cluster, 5000)
    time.sleep(3)
    cut_power(cluster, [("memory", node_id) for node_id in range(5)])
    start_memory_nodes(cluster, range(5))
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    kept_slot, shared_slot = parse_loss_report(report)[1:]
    code, _, errors = read_stream(cluster, last_slot + 1)
    print(f"tail --from {last_slot + 1}: exit {code} {errors}")
    finish(
        code == 0,
        f"expected {last_slot} kept and shared slots; got {kept_slot} kept and {shared_slot} "
        "shared",
    )
