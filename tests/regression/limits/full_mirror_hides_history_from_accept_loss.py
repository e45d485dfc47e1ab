"""`accept-loss` must keep the history that running mirrors hold, or change nothing (BK4, MI4).

Two mirrors serve 550 consumers each, about half of their documented limit. All memory nodes lose
their disks, and are restored from an older backup. With `--control`, each mirror has 450 consumers.
"""
import time

from cluster_harness import Cluster, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, parse_loss_report, start_memory_nodes
from stress_support import MirrorConsumers
from verdict import IS_CONTROL, fail_setup, finish

CONSUMERS_PER_MIRROR = 450 if IS_CONTROL else 550

with Cluster() as cluster:
    cluster.start_all()
    for mirror_id in range(2):
        run_checked(cluster, "admin", "add-mirror", "--id", mirror_id, "--host", "127.0.0.1")
    for mirror_id in range(2):
        cluster.start("mirror", mirror_id)

    def list_mirror_values(name: str) -> list[object]:
        return [mirror.get(name) for mirror in cluster.status()["mirrors"]]

    if not wait_until(lambda: list_mirror_values("state") == ["current"] * 2, 20):
        fail_setup(f"the mirrors are {list_mirror_values('state')}")
    commit_orders(cluster, 10, size=32)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    consumers = MirrorConsumers(cluster, 2 * CONSUMERS_PER_MIRROR)
    last_slot = commit_orders(cluster, 500, size=32)
    consumers.wait_for_slot(last_slot)
    time.sleep(1)
    print("before the loss:", list_mirror_values("state"), list_mirror_values("consumers"))

    for node_id in range(5):
        erase_node(cluster, node_id)
    time.sleep(5)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    print("after the loss:", list_mirror_values("state"))
    exit_code, output, errors = cluster.run("admin", "accept-loss", timeout=60)
    print(output, errors)
    kept_slot = parse_loss_report(output)[1] if exit_code == 0 else None
    finish(
        kept_slot in (last_slot, None) and exit_code is not None,
        f"expected accept-loss to keep the {last_slot} slots that both mirrors hold, or to refuse; "
        f"got exit code {exit_code} and {kept_slot} kept slots",
    )
