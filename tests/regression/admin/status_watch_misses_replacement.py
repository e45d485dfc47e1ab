"""OP6, CM8: `status --watch` reports the healthy successors of replaced nodes as down.

--control restarts the nodes without replacing their keys.
"""
import json

from cluster_harness import Cluster, run_checked, wait_until
from storage_faults import stop_node
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    output_path = cluster.root / "watch.out"
    with open(output_path, "w") as output:
        cluster.spawn("status", "--watch", "--json", stdout=output)

    def read_memory_states() -> list[list[str]]:
        lines = output_path.read_text().split("\n")[:-1]
        return [[node["state"] for node in json.loads(line)["memory_nodes"]] for line in lines]

    if not wait_until(read_memory_states, 20):
        fail_setup("`status --watch` printed nothing")
    for node_id in (2, 3, 4):
        if not IS_CONTROL:
            run_checked(cluster, "admin", "replace-memory-node", "--id", node_id)
        stop_node(cluster, "memory", node_id)
        cluster.start_all()
    # The next report can have been read before the last restart.
    first_index = len(read_memory_states()) + 1
    finish(
        wait_until(lambda: ["healthy"] * 5 in read_memory_states()[first_index:], 15),
        f"expected 5 healthy memory nodes; got {read_memory_states()[-1]}",
    )
