"""CL3: `accept-loss` delivers an order whose final outcome was REFUSED.

An order reaches only memory-0 and memory-1 before an outage. The other three nodes resume without
it, and the client gets REFUSED. A backup from the outage holds the order as its preserved tail.
Then all disks are lost and restored. With --control the backup is taken after the refusal.
"""
import signal
import time

from cluster_harness import Cluster, run_checked
from fenceline import Client, OrderOutcome, OrderStatus
from restore_helpers import (
    commit_orders,
    erase_node,
    parse_loss_report,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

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


for attempt in range(6):
    with Cluster() as cluster:
        cluster.start_all()
        outcomes: list[OrderOutcome] = []
        client = Client(cluster.dir, client_id=1, on_outcome=outcomes.append)
        client.wait_until_ready()
        client.commit(b"first")
        outcomes.clear()
        if not submit_during_outage(cluster, client):
            continue
        if not IS_CONTROL:
            run_checked(cluster, "backup", "--output", cluster.root / "backup")
        start_memory_nodes(cluster, (2, 3, 4))
        for replica_id in range(5):
            cluster.start("replica", replica_id)
        # A new process of client 1 closes the old session, which then gets its final outcomes.
        commit_orders(cluster, 1, size=10, client=1)
        client.flush(timeout=20)
        if [outcome.status for outcome in outcomes] != [OrderStatus.REFUSED]:
            fail_setup(f"the order was not refused: {outcomes}")
        print("outcome:", outcomes[0])
        if IS_CONTROL:
            run_checked(cluster, "backup", "--output", cluster.root / "backup")

        for node_id in range(5):
            erase_node(cluster, node_id)
        for node_id in range(5):
            run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
        start_memory_nodes(cluster, range(5))
        report = run_checked(cluster, "admin", "accept-loss")
        print(report.strip())
        code, orders, errors = read_stream(cluster, 1, parse_loss_report(report)[0])
        if code != 0:
            fail_setup(f"tail exited with {code}: {errors}")
        slots = [order["slot"] for order in orders if order["payload"] == PAYLOAD]
        finish(not slots, f"expected the refused order in no slot; got it in slots {slots}")
fail_setup("the order never reached exactly two memory nodes")
