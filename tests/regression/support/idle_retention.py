"""Waits for the checkpoints and the retention of an idle log, which no slot number shows."""
from cluster_harness import Cluster, run_checked, wait_until
from verdict import fail_setup


def read_memory_metric(cluster: Cluster, name: str) -> list[float]:
    return [cluster.metrics("memory", node_id)[name] for node_id in range(5)]


def wait_for_checkpoint(cluster: Cluster, must_be_oldest: bool = False) -> None:
    """Waits until every memory node has a checkpoint that was created after this call."""
    initial_counts = read_memory_metric(cluster, "trims_total")

    def has_checkpoint() -> bool:
        trim_counts = read_memory_metric(cluster, "trims_total")
        stored_counts = read_memory_metric(cluster, "history_checkpoints")
        # The first trim can install a checkpoint from before the call.
        return all(
            trim_count - initial_count > (stored_count if must_be_oldest else 1)
            for initial_count, trim_count, stored_count in zip(
                initial_counts, trim_counts, stored_counts
            )
        )

    if wait_until(has_checkpoint, 120) is None:
        fail_setup(f"no checkpoint within 120 s; must_be_oldest is {must_be_oldest}")


def wait_for_removal(cluster: Cluster) -> None:
    """Lets retention remove the history before this call, and then suspends it."""
    run_checked(cluster, "admin", "set-retention", "--max-age", 5, "--force")
    wait_for_checkpoint(cluster, must_be_oldest=True)
    run_checked(cluster, "admin", "set-retention", "--max-age", 3600, "--force")
