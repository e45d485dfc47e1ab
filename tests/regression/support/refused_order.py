"""Leaves an order on memory-0 and memory-1 that the other nodes drop and report as refused."""
import signal
import time
from collections.abc import Callable
from typing import NoReturn

from cluster_harness import Cluster, run_checked
from fenceline import Client, OrderOutcome, OrderStatus
from restore_helpers import commit_orders, parse_loss_report, read_stream, start_memory_nodes
from verdict import fail_setup, finish

PAYLOAD = "BUY 100 23647"


def submit_during_outage(cluster: Cluster, client: Client) -> bool:
    """Returns True if the order is in the preserved tail. Leaves all nodes stopped."""
    for node_id in (2, 3, 4):
        cluster.nodes["memory", node_id].send_signal(signal.SIGSTOP)
    client.submit(PAYLOAD.encode())
    client.poll(0.02)
    time.sleep(0.2)
    for node in list(cluster.nodes)[::-1]:
        cluster.kill(*node)
    return any(
        line.startswith("preserved") and PAYLOAD in line
        for line in run_checked(cluster, "inspect").splitlines()
    )


def run_accept_loss(cluster: Cluster) -> str:
    return run_checked(cluster, "admin", "accept-loss")


def check_refused_order(
    on_outage: Callable[[Cluster], None],
    lose_disks: Callable[[Cluster], None],
    accept_loss: Callable[[Cluster], str] = run_accept_loss,
) -> NoReturn:
    """Passes if the order is in no slot after `lose_disks` and `accept_loss`, which returns the
    report.
    """
    for _ in range(6):
        with Cluster() as cluster:
            cluster.start_all()
            outcomes: list[OrderOutcome] = []
            client = Client(cluster.dir, client_id=1, on_outcome=outcomes.append)
            client.wait_until_ready()
            client.commit(b"first")
            outcomes.clear()
            # The lock suspends the background poller, which would send the order again.
            with client._driver.lock:
                if not submit_during_outage(cluster, client):
                    continue
                on_outage(cluster)
                start_memory_nodes(cluster, (2, 3, 4))
                for replica_id in range(5):
                    cluster.start("replica", replica_id)
                # A new process of client 1 closes the old session, which then gets its outcomes.
                commit_orders(cluster, 1, size=10, client=1)
            client.flush(timeout=20)
            if [outcome.status for outcome in outcomes] != [OrderStatus.REFUSED]:
                fail_setup(f"the order was not refused: {outcomes}")

            lose_disks(cluster)
            report = accept_loss(cluster)
            print(report.strip())
            generation = parse_loss_report(report)[0]
            code, orders, errors = read_stream(cluster, 1, generation)
            if code != 0:
                fail_setup(f"tail exited with {code}: {errors}")
            slots = [order["slot"] for order in orders if order["payload"] == PAYLOAD]
            finish(not slots, f"expected the refused order in no slot; got it in slots {slots}")
    fail_setup("the order never reached exactly two memory nodes")
