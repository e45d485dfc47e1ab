"""`add-standby` and `promote` are killed at ever later system calls, until they succeed."""
from cluster_harness import SMALL, Cluster, run_checked
from interruption import draw_call_numbers, interrupt_command
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders, require_prefix
from verdict import finish

SIZES = ("--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)


def count_interruptions(cluster: Cluster, max_step: int, *arguments: object) -> int:
    return next(
        count
        for count, call_number in enumerate(draw_call_numbers(max_step))
        if not interrupt_command(cluster, call_number, *arguments)
    )


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 3000)
    old_orders = read_orders(cluster)
    counts = [count_interruptions(cluster, 8, "admin", "add-standby", "--site", "west", *SIZES)]
    west = StandbySite(cluster, "west", *SIZES)
    west.start_all()
    counts.append(count_interruptions(cluster, 1, *west.get_promote_arguments()))
    next_slot = commit_orders(cluster, 1)
    west.wait_for_backfill()
    run_checked(cluster, "verify")
    require_prefix(read_orders(cluster), old_orders)
    finish(
        next_slot == last_slot + 1 and min(counts) > 2,
        f"expected slot {last_slot + 1} and several interruptions; got {next_slot} and {counts}",
    )
