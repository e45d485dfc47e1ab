"""P1, OP14: `admin vote-from-disk` lets a former store vote, although it reaches a witness of the
node's later rejoin.

memory-0 starts on its former host, beside memory-3 and memory-4, and its links to them are cut.
--control starts memory-0 on its current host.
"""
import json

from cluster_harness import NODES, Cluster
from former_store import commit_on_second_host, start_isolated_first_node
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    last_slot = commit_on_second_host(cluster)
    start_isolated_first_node(
        cluster, cluster.root / "second-host" if IS_CONTROL else cluster.dir, [3, 4]
    )
    code, _, errors = cluster.run("admin", "vote-from-disk")
    for node in NODES[5:]:
        cluster.start(*node)
    submit_code, output, _ = cluster.submit(client=1, timeout=20 if IS_CONTROL else 5)
    new_slot = json.loads(output)["slot"] if submit_code == 0 else None
    finish(
        (code, new_slot) == (0, last_slot + 1)
        if IS_CONTROL
        else (code, new_slot) == (1, None) and "memory-0" in errors and "rejoin" in errors,
        f"expected a vote only from the current store, which ends at slot {last_slot}; got exit "
        f"code {code}, {errors!r} and a new order in slot {new_slot}",
    )
