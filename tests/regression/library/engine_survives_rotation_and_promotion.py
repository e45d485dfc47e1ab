"""LM6: two copies send each report once through a rotation of the stream key and a promotion.

The promotion is planned, so it abandons nothing, and no copy may return to a snapshot.
"""
from cluster_harness import BIN, PIPE, Cluster, run_checked, wait_until
from fenceline import Client, Subscriber
from standby_site import StandbySite
from verdict import fail_test, finish

expected_reports: list[bytes] = []


def read_reports(cluster: Cluster) -> list[bytes]:
    with Subscriber(cluster.dir, name="engine", should_follow=False, timeout=60) as subscriber:
        return [order.message.payload for order in subscriber.iterate_orders() if order.message]


def trade_once(cluster: Cluster, price: int) -> None:
    with Client(cluster.dir, 1) as client:
        client.commit_all([b"SELL 1 %d" % price, b"BUY 1 %d" % price])
    expected_reports.extend([b"FILL 2 1 %d" % price, b"FILL 1 1 %d" % price])
    if wait_until(lambda: read_reports(cluster) == expected_reports, 60) is None:
        fail_test(f"expected {expected_reports}; got {read_reports(cluster)}")


with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-subscriber", "--name", "engine")
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3)
    west.start_all()
    engines = [
        cluster.popen(
            [BIN / "matching-engine", "--cluster", cluster.dir, "--client", 9, "--subscriber",
             "engine", "--last-slot", 12],
            stdout=PIPE,
        )
        for _ in range(2)
    ]
    trade_once(cluster, 100)
    run_checked(cluster, "admin", "rotate-stream-key")
    trade_once(cluster, 101)
    west.promote()
    trade_once(cluster, 102)
    outputs = [engine.communicate(timeout=60)[0].splitlines() for engine in engines]
    # A rollback would print the first two trades again.
    finish(
        outputs[0] == outputs[1] and len(outputs[0]) == 4,
        f"expected three trades and one digest from both copies; got {outputs}",
    )
