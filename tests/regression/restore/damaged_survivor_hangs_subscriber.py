"""OP11, RD9: `accept-loss` reports slots as kept although their only copy is damaged.

4 disks are lost, and the survivor has a damaged range that its scrubber has not reached yet.
With --control, `accept-loss` runs after the scrubber has found the range.
"""
import time

from cluster_harness import SMALL, Cluster, get_data_directory, wait_until
from restore_helpers import (
    commit_orders,
    corrupt_segment,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 12000, size=8000)
    time.sleep(1)
    for node_id in range(4):
        erase_node(cluster, node_id)
    cluster.kill("memory", 4)
    corrupt_segment(sorted(get_data_directory(cluster, 4).glob("*.seg"))[18], 2 << 20)
    start_memory_nodes(cluster, range(5))
    if IS_CONTROL and not wait_until(
        lambda: cluster.metrics("memory", 4).get("damaged_ranges_total"), 30
    ):
        fail_setup("the scrubber of memory-4 did not find the damaged range")

    code, output, errors = cluster.run("admin", "accept-loss", timeout=60)
    print(output.strip(), errors)
    if code != 0:
        finish(True, "expected a report of the damaged range, or a refusal; got a refusal")
    generation = parse_loss_report(output)[0]
    healthy_seconds = wait_until(cluster.is_healthy, 30)
    print("states:", cluster.states())
    code, orders, errors = read_stream(cluster, 1, generation, timeout=15)
    print(f"tail --from 1: exit {code} after {len(orders)} of {last_slot} slots: {errors}")
    is_hung = "not confirmed" in errors or code is None
    print("repeated accept-loss:", cluster.run("admin", "accept-loss")[1].strip())
    code, output, errors = cluster.run("backup", "--output", cluster.root / "backup", timeout=40)
    print(f"backup: exit {code}: {output.strip()} {errors}")
    finish(
        healthy_seconds and not is_hung,
        "expected healthy nodes, and all slots or an out-of-retention error; got "
        f"{'healthy' if healthy_seconds else 'no healthy'} nodes and a subscriber that "
        f"{'hangs' if is_hung else 'ends'}",
    )
