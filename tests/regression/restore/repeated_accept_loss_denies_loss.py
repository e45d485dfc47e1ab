"""OP11: if `accept-loss` dies after a majority has entered the generation, its repetition says
"Nothing is lost".

1000 acknowledged orders are lost, and no run prints the last kept slot. With --control the command
is not interrupted.
"""
import time

from cluster_harness import PIPE, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

for attempt in range(8):
    with Cluster() as cluster:
        cluster.start_all()
        backup_slot = commit_orders(cluster, 1234)
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        last_slot = commit_orders(cluster, 1000)
        for node_id in range(5):
            erase_node(cluster, node_id)
        for node_id in range(5):
            run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
        start_memory_nodes(cluster, range(5))
        if not IS_CONTROL:
            process = cluster.spawn("admin", "accept-loss", stdout=PIPE)
            while process.poll() is None and "entered history generation" not in cluster.log(
                "memory", 2
            ):
                pass
            process.kill()
            if process.communicate()[0]:
                continue
            time.sleep(2)
        output = run_checked(cluster, "admin", "accept-loss").strip()
        finish(
            str(backup_slot) in output,
            f"expected a report that {backup_slot} of {last_slot} slots are kept; got: "
            f"{output.splitlines()[0]}",
        )
fail_setup("accept-loss was never killed before its report")
