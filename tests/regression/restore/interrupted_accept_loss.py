"""OP11: a repeated `accept-loss` gives up intact history if the first one was killed during its
Enter step.

memory-0 to memory-2 lose their disks; memory-3 and memory-4 hold the whole history. The first
`accept-loss` is killed once memory-0 has entered the generation. With --control it is not
interrupted.
"""
import time

from cluster_harness import NULL, SMALL, Cluster, wait_until
from restore_helpers import (
    commit_orders,
    erase_node,
    read_stream,
    start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import IS_CONTROL, fail_setup, finish


def interrupt_accept_loss(cluster: Cluster) -> int:
    """Returns True if the command was killed while only a minority had entered the generation."""
    process = cluster.spawn("admin", "accept-loss", "--keep-unproven", stdout=NULL, stderr=NULL)
    while process.poll() is None and "entered history generation" not in cluster.log("memory", 0):
        pass
    process.kill()
    process.wait()
    time.sleep(1.5)
    return sum(
        "entered history generation" in cluster.log("memory", node_id) for node_id in range(5)
    ) in (1, 2)


for attempt in range(8):
    with Cluster(tuning=SMALL) as cluster:
        cluster.start_all()
        last_slot = commit_orders(cluster, 10000)
        wait_for_stored_slot(cluster, (3, 4), last_slot)
        for node_id in range(3):
            erase_node(cluster, node_id)
        start_memory_nodes(cluster, range(3))
        if not IS_CONTROL and not interrupt_accept_loss(cluster):
            continue
        code, output, errors = cluster.run("admin", "accept-loss", "--keep-unproven")
        print(output.strip(), errors)
        if code != 0:
            fail_setup(f"accept-loss exited with {code}")
        wait_until(cluster.is_healthy, 20)
        time.sleep(2)
        print("states:", cluster.states(), "first_slot:", cluster.status()["first_slot"])
        slot_counts = []
        for _ in range(5):
            code, orders, errors = read_stream(cluster)
            slot_counts.append(len(orders))
        print(f"tail --from 1: exit {code} {errors}")
        backup_output = cluster.run("backup", "--output", cluster.root / "backup")[1].strip()
        print("backup:", backup_output)
        finish(
            slot_counts == [last_slot] * 5 and "from slot 1 " in backup_output,
            f"expected all {last_slot} slots from each of 5 subscribers and in a backup; got "
            f"{slot_counts} slots, and a backup "
            f"{backup_output.partition('history ')[2].partition(' to ')[0]}",
        )
fail_setup("accept-loss was never killed during its Enter step")
