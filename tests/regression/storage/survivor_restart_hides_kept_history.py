"""OP8, RD9, DS3: while the survivor is down, nodes restored from `backup --from` abandon the
history that accept-loss kept.

No retention rule is set. --control starts the 4 lost nodes empty; reads then wait, and `backup`
fails.
"""
import subprocess
import time

from cluster_harness import (
    NODES,
    SMALL,
    Cluster,
    get_data_directory,
    get_memory_states,
    run_checked,
    wait_until,
)
from operator_support import get_group_id, start_nodes_in_groups
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
    wait_for_stored_slot,
)
from slow_mirror import limit_peer_bandwidth
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    start_nodes_in_groups(cluster)
    last_slot = commit_orders(cluster, 12000, size=8000)
    wait_for_stored_slot(cluster, [4], last_slot)
    run_checked(cluster, "backup", "--from", 11500, "--output", cluster.root / "partial")
    for node_id in range(4):
        erase_node(cluster, node_id)
    for node_id in range(0 if IS_CONTROL else 4):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "partial")
    # Without a limit, a node mirrors the whole history in under a second.
    limit_peer_bandwidth(cluster, 2000)
    for node in NODES[:4]:
        cluster.start(*node, group=get_group_id(node))
    if not wait_until(lambda: get_memory_states(cluster)[:4] == ["waiting"] * 4, 20):
        fail_setup(f"the restored nodes do not wait: {cluster.states()}")
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(report.strip())
    if "No node holds" in report or parse_loss_report(report)[1] != last_slot:
        fail_setup("accept-loss did not keep every slot")
    wait_until(
        lambda: all(
            cluster.metrics("memory", node_id).get("mirrored_bytes_total") for node_id in range(4)
        ),
        10,
    )
    cluster.kill("memory", 4)
    subprocess.run(["nft", "delete", "table", "inet", "bandwidth"], check=True)
    # On its own host, the directory of a stopped node is not under the operator's DIR/data.
    get_data_directory(cluster, 4).rename(cluster.root / "survivor")
    mirrored_bytes = [
        cluster.metrics("memory", node_id)["mirrored_bytes_total"] for node_id in range(4)
    ]
    if max(mirrored_bytes) > 60e6:
        fail_setup(f"mirroring was too far advanced at the kill: {mirrored_bytes}")
    time.sleep(8)

    states = get_memory_states(cluster)
    print("states:", states, "first_slot:", cluster.status()["first_slot"])
    tail_code, orders, tail_errors = read_stream(cluster, timeout=3)
    print(f"tail --from 1: exit code {tail_code}, {len(orders)} orders, {tail_errors}")
    code, output, errors = cluster.run("backup", "--output", cluster.root / "full")
    print(f"backup: exit code {code}, {output.strip()} {errors}")
    inspect_code, inspected, inspect_errors = cluster.run("inspect", "--json")
    print(
        f"inspect: exit code {inspect_code}, {len(inspected.splitlines())} orders, warning: "
        f"{'warning' in inspect_errors}"
    )
    # The documented remedy for the loss of the only copy is to repeat the command.
    erase_node(cluster, 4)
    start_memory_nodes(cluster, [4])
    time.sleep(3)
    second_report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    print(second_report.strip())
    finish(
        "healthy" not in states and (code != 0 or errors) and "No node holds" in second_report,
        "expected no healthy node, a backup that fails or warns, and a report of the later loss; "
        f"got {states}, backup exit code {code} ({(output + errors).strip()[:50]}), loss "
        f"reported: {'No node holds' in second_report}",
    )
