"""Once commit_all and close_session have returned, on_outcome must have seen every order (CL2, CL9,
PY1).

on_outcome reads the slot of its order. `--control` does not read.
"""

from cluster_harness import Cluster
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 60


def count_reported_outcomes(cluster: Cluster, client_id: int, should_close_session: bool) -> int:
    outcomes: list[OrderOutcome] = []

    def record_outcome(outcome: OrderOutcome) -> None:
        outcomes.append(outcome)
        if not IS_CONTROL:
            try:
                client.read_slot(outcome.slot)
            except FencelineError:
                pass  # A read fails once the session has ended.

    with Client(cluster.dir, client_id, on_outcome=record_outcome) as client:
        if should_close_session:
            for _ in range(20):
                client.submit(b"x" * 1000)
            if not client.close_session():
                fail_setup("close_session timed out")
        elif any(
            outcome.status is not OrderStatus.COMMITTED
            for outcome in client.commit_all([b"x" * 8000] * ORDER_COUNT)
        ):
            fail_setup("an order did not commit")
    return len(outcomes)


with Cluster(clients=32) as cluster:
    cluster.start_all()
    commit_counts = [count_reported_outcomes(cluster, client_id, False) for client_id in range(3)]
    close_counts = [count_reported_outcomes(cluster, client_id, True) for client_id in range(3, 23)]
    finish(
        set(commit_counts) == {ORDER_COUNT} and set(close_counts) == {20},
        f"expected {ORDER_COUNT} outcomes after each commit_all and 20 after each close_session, "
        f"got {commit_counts} and {close_counts}",
    )
