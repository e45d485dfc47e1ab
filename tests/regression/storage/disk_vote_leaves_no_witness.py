"""P1, DS3: a copy of a store voted through `vote-from-disk` without witnesses, so peers later
confirmed the original, and acknowledged orders were lost.

While memory-3 and memory-4 are stopped, the data directory of memory-0 is copied to another host,
which has its own runtime directory. The command must refuse the copy until the operator states that
the original is erased. Later memory-0 returns to its first host. --control moves the node while all
peers run, so that it rejoins by abstention and the original can stay.
"""
import json
import shutil

from cluster_harness import NODES, Cluster, get_data_directory, get_memory_states, wait_until
from operator_support import stop_nodes
from restore_helpers import commit_orders, read_stream
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 100, size=20, prefix="first")
    stop_nodes(cluster, NODES[:1] if IS_CONTROL else NODES)
    second_host = cluster.root / "second-host"
    shutil.copytree(cluster.dir, second_host, ignore=shutil.ignore_patterns("memory-[1-4]"))
    config_path = second_host / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(cluster.shm, f"{cluster.shm}/second"))
    cluster.start("memory", 0, dir=second_host)
    for node in [] if IS_CONTROL else [*NODES[1:3], *NODES[5:]]:
        cluster.start(*node)
    if not IS_CONTROL:
        wait_until(lambda: get_memory_states(cluster)[:3] == ["waiting", "healthy", "healthy"], 10)
        code, _, errors = cluster.run("admin", "vote-from-disk")
        print("vote-from-disk:", code, errors)
        # The operator erases the original only when told to.
        if code == 1 and "--former-store-erased" in errors:
            for path in get_data_directory(cluster, 0).iterdir():
                path.unlink()
            print("with the flag:", cluster.run("admin", "vote-from-disk", "--former-store-erased"))
    if not wait_until(lambda: get_memory_states(cluster)[:3] == ["healthy"] * 3, 20):
        fail_setup(f"memory-0 did not rejoin on the second host: {cluster.states()}")
    for node in NODES[3:5]:
        cluster.kill(*node)
    last_slot = commit_orders(cluster, 1000, size=20, prefix="second")
    acknowledged = {order["slot"]: order["payload"] for order in read_stream(cluster)[1]}

    stop_nodes(cluster, [*NODES[:3], *NODES[5:]])
    for node in [NODES[0], *NODES[3:]]:
        cluster.start(*node)
    code, output, _ = cluster.run("submit", "--client", 1, "--timeout", 6, input="third\n")
    new_slot = json.loads(output)["slot"] if code == 0 else None
    finish(
        new_slot not in acknowledged,
        f"expected the new order to wait or to follow slot {last_slot}; got slot {new_slot}",
    )
