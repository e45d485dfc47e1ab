"""With every disk deleted, `restore` gives the history up to a slot or a time."""
from archive_helpers import export_rows, parse_rows, require_same_orders
from cluster_harness import NODES, SMALL, Cluster, JsonObject, run_checked
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    parse_numbers,
    read_stream,
    require_refusal,
    start_memory_nodes,
)
from verdict import fail_test, finish


def restore_node(cluster: Cluster, node_id: int, *options: object) -> str:
    erase_node(cluster, node_id)
    return run_checked(cluster, "restore", "--id", node_id, "--input", backup, *options)


def inspect_rows(cluster: Cluster) -> list[JsonObject]:
    return parse_rows(run_checked(cluster, "inspect", "--offline", "--json"))


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slots = [commit_orders(cluster, count, client=1) for count in (1, 2500, 2500, 10)]
    backup = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup)
    rows = export_rows(cluster)
    for node in NODES:
        cluster.kill(*node)
    for node_id in range(5):
        erase_node(cluster, node_id)

    for slot in last_slots:
        restore_node(cluster, 0, "--to-slot", slot)
        require_same_orders(f"--to-slot {slot}", inspect_rows(cluster), rows[:slot])
        restore_node(cluster, 0, "--until", rows[slot - 1]["timestamp"])
        require_same_orders(f"--until at slot {slot}", inspect_rows(cluster), rows[:slot])

    inner_slot = next(
        row["slot"] for row, later in zip(rows, rows[1:]) if row["timestamp"] == later["timestamp"]
    )
    output = restore_node(cluster, 0, "--to-slot", inner_slot)
    first_slot, last_slot = parse_numbers(r"slots (\d+) to (\d+) were committed as one", output)
    if not first_slot <= inner_slot < last_slot:
        fail_test(f"expected the batch of slot {inner_slot}; got {output!r}")
    require_same_orders("a slot inside a batch", inspect_rows(cluster), rows[:last_slot])

    output = restore_node(cluster, 0, "--from", 4000)
    (first_slot,) = parse_numbers(r"from slot (\d+)", output)
    if not 2000 < first_slot <= 4000:
        fail_test(f"expected a start within an interval before slot 4000; got {output!r}")
    require_same_orders("--from", inspect_rows(cluster), rows[first_slot - 1:])

    arguments = ("restore", "--id", 0, "--input", backup)
    require_refusal(cluster.run(*arguments, "--to-slot", 7), "not empty")
    require_refusal(cluster.run(*arguments, "--to-slot", 9999), "last decided slot")
    require_refusal(cluster.run(*arguments, "--from", 4000, "--to-slot", 7), "after the requested")

    for node_id in range(5):
        restore_node(cluster, node_id, "--to-slot", last_slots[1])
    start_memory_nodes(cluster, range(5))
    generation, *slots = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))
    for replica_id in range(5):
        cluster.start("replica", replica_id)
    next_slot = commit_orders(cluster, 1)
    stream = read_stream(cluster, generation=generation)[1]
    require_same_orders("the new generation", stream[:-1], rows[: last_slots[1]])
    finish(
        [*slots, next_slot - 1] == [last_slots[1]] * 3,
        f"expected {last_slots[1]} kept and shared slots; got {slots}, and then slot {next_slot}",
    )
