"""`add-standby` and `promote` are killed at ever later system calls, until they succeed."""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from interruption import draw_call_numbers, interrupt_command
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders, require_prefix
from verdict import fail_test, finish

SIZES = ("--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)


def count_interruptions(cluster: Cluster, max_step: int, *arguments: object) -> int:
    return next(
        count
        for count, call_number in enumerate(draw_call_numbers(max_step))
        if not interrupt_command(cluster, call_number, *arguments)
    )


def is_promoted(cluster: Cluster) -> bool:
    standby = cluster.status()["standby"]
    return standby is None or bool(standby["promoted"])


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 3000)
    run_checked(cluster, "admin", "set-retention", "--max-age", "30d")
    old_orders = read_orders(cluster)
    counts = [count_interruptions(cluster, 8, "admin", "add-standby", "--site", "west", *SIZES)]
    west = StandbySite(cluster, "west", *SIZES)
    west.start_all()
    # Once a node has entered the generation, a repetition makes other calls, so the count restarts.
    arguments = west.get_promote_arguments()
    for call_number in draw_call_numbers(1):
        if not interrupt_command(cluster, call_number, *arguments) or is_promoted(cluster):
            break
    counts.append(call_number - 1 + count_interruptions(cluster, 1, *arguments))
    if not wait_until(lambda: cluster.status()["retention"]["max_age_seconds"] == 30 * 86400, 60):
        fail_test(f"expected the old site's retention rule; got {cluster.status()['retention']}")
    next_slot = commit_orders(cluster, 1)
    west.wait_for_backfill()
    run_checked(cluster, "verify")
    require_prefix(read_orders(cluster), old_orders)
    finish(
        next_slot == last_slot + 1 and min(counts) > 2,
        f"expected slot {last_slot + 1} and several interruptions; got {next_slot} and {counts}",
    )
